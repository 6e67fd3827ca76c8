package lease

var BehindAt = behind

// StallDisk holds up the saving of the high-water mark, as a stalled disk does.
func (m *Manager) StallDisk() (thaw func()) {
	m.highWater.saving.Lock()
	return m.highWater.saving.Unlock
}
