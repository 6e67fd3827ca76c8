package mounts

// LayerSource is the source of each overlay that makes a view writable.
const LayerSource = "farsnap-layer"

func (t Table) isLayer(id uint64) bool {
	return t[id] != nil && t[id].FSType == "overlay" && t[id].Source == LayerSource
}
