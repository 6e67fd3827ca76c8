package disk

import (
	"cmp"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// A block that is labelled for the first time becomes an echo if an equal one of another version has a label
// here already. Each label of an echo lists its basis too, which therefore stays as long: see journal/echoes.md.
// A block that has a label or an echo never becomes one. An echo is listed no longer than its basis.

const (
	// Only files and frames of more than these sizes are worth the search.
	echoedFile, echoedFrame = 1 << 20, 4096
	// So many of the nearest versions are looked up, and so many of their blocks are read.
	versionsSought, blocksCompared = 64, 2
)

func mayEcho(id block.ID) bool { return id.Stub.Size > echoedFile && !id.IsMap() }

func isEchoAt(id block.ID, at location) bool { return at.length == block.EchoSize && mayEcho(id) }

// brokenEchoes returns those of some blocks that are echoes, and can't be read.
func (d *Disk) brokenEchoes(seen []sighting) map[block.ID]bool {
	broken := map[block.ID]bool{}
	for _, s := range seen {
		if isEchoAt(s.id, s.at) {
			_, _, reads := d.Get(s.id)
			broken[s.id] = !reads
		}
	}
	return broken
}

// findEchoes returns those that could replace the frames of some of the blocks, and the blocks that have gone before it could tell.
func (d *Disk) findEchoes(ids []block.ID) (_ map[block.ID]block.Frame, gone []block.ID) {
	echoes, others := map[block.ID]block.Frame{}, map[tree.Stub][]tree.Stub{}
	var own, theirs block.Frame
	for _, id := range ids {
		if !mayEcho(id) {
			continue
		} else if _, sought := others[id.Stub]; !sought {
			others[id.Stub] = d.labelledVersions(id.Stub)
		}
		if len(others[id.Stub]) == 0 || d.labelled(id) || d.hasUnlabelledEcho(id) {
			continue
		}
		for _, basis := range d.basesFor(id, others[id.Stub]) {
			if own, _, _ = d.getStored(into(own), id); own == nil {
				gone = append(gone, id)
				break
			}
			theirs, _, _ = d.getStored(into(theirs), basis)
			if len(own) <= echoedFrame || theirs == nil {
				continue
			} else if echo := own.Echo(theirs); echo != nil {
				echoes[id] = echo
				break
			}
		}
	}
	return echoes, gone
}

// labelledVersions returns the file's other versions that have any label, nearest first.
func (d *Disk) labelledVersions(file tree.Stub) []tree.Stub {
	others := slices.DeleteFunc(d.versions(claimPrefix, file.Ino), func(other tree.Stub) bool { return other == file })
	distance := func(other tree.Stub) uint64 {
		return max(other.Version.Number, file.Version.Number) - min(other.Version.Number, file.Version.Number)
	}
	slices.SortFunc(others, func(a, b tree.Stub) int { return cmp.Compare(distance(a), distance(b)) })
	return others[:min(len(others), versionsSought)]
}

// basesFor returns the labelled frames that hold the nearest blocks at the same place.
func (d *Disk) basesFor(id block.ID, versions []tree.Stub) (bases []block.ID) {
	seen := 0
	for _, version := range versions {
		other := block.ID{Stub: version, Index: id.Index}
		if other.Len() != id.Len() || !d.labelled(other) {
			continue
		} else if basis, isEcho := d.basisOf(other); isEcho {
			other = basis
		}
		if !slices.Contains(bases, other) {
			bases = append(bases, other)
		}
		if seen++; seen == blocksCompared {
			break
		}
	}
	return bases
}

// basisOf reports whether the block is stored as an echo that can be read.
func (d *Disk) basisOf(id block.ID) (_ block.ID, isEcho bool) {
	if at, _, ok := d.locate(id); !ok || at.length != block.EchoSize {
		return block.ID{}, false
	}
	frame, _, _ := d.getStored(into(nil), id)
	return frame.Basis()
}

// basisRow reports whether a block is here in a frame that can be a basis.
func (d *Disk) basisRow(id block.ID) (_ labelRow, ok bool) {
	at, _, ok := d.locate(id)
	return labelRow{id, at.length}, ok && at.length != block.EchoSize
}

// sortRowsLocked divides the rows of a new label into those of whole frames and those of echoes, so that no label has one block
// both as a row and as a basis. It takes from fresh the echoes that can't be had after all, and returns the blocks that can't.
func (d *Disk) sortRowsLocked(all *label, fresh map[block.ID]block.Frame) (whole, echoed *label, missing []block.ID) {
	whole, echoed = &label{claim: all.claim}, &label{claim: all.claim}
	bases, isBasis := map[block.ID]labelRow{}, map[block.ID]bool{}
	for _, r := range all.rows {
		if r.length != block.EchoSize || !mayEcho(r.id) {
			continue
		}
		frame, _, _ := d.getStored(into(nil), r.id)
		id, isEcho := frame.Basis()
		if basis, ok := d.basisRow(id); isEcho && ok {
			bases[r.id], isBasis[id] = basis, true
		} else if isEcho || frame == nil {
			missing = append(missing, r.id)
		}
	}
	for _, r := range all.rows {
		id, isFresh := fresh[r.id].Basis()
		if isFresh && !isBasis[r.id] && !d.labelled(r.id) && d.labelled(id) {
			if basis, ok := d.basisRow(id); ok {
				echoed.addEcho(labelRow{r.id, block.EchoSize}, basis)
				continue
			}
		}
		delete(fresh, r.id)
		if basis, isEcho := bases[r.id]; isEcho {
			echoed.addEcho(r, basis)
		} else if !slices.Contains(missing, r.id) {
			whole.rows = append(whole.rows, r)
		}
	}
	return whole, echoed, missing
}

// writeEchoesLocked comes after their label. If it fails the whole frames stay, which costs only room.
func (d *Disk) writeEchoesLocked(l *label, fresh map[block.ID]block.Frame) {
	var writes []write
	for _, r := range l.rows {
		if use, has := d.Has(r.id); has && fresh[r.id] != nil {
			writes = append(writes, write{frame: fresh[r.id], use: use})
		}
	}
	_ = d.carryEvacuatedLocked(writes)
}

func (d *Disk) carryEvacuatedLocked(writes []write) error {
	var m mover
	for _, w := range writes {
		if err := m.add(d.carry[evacuated], w); err != nil {
			return err
		}
	}
	return m.flush(d.carry[evacuated])
}

// resolve returns the frame that an echo stands for. An echo that has lost its basis is dropped.
func (d *Disk) resolve(by reader, echo block.Frame, at location) (_ block.Frame, bad bool) {
	echo = slices.Clone(echo) // The reader may use its memory again.
	id, _ := echo.Basis()
	basis, _, _ := d.getStored(by, id)
	if basis == nil && !d.Lacks(id) {
		return nil, true
	} else if basis != nil {
		if frame, err := echo.Resolve(basis); err == nil {
			return frame, false
		}
	}
	if !d.dropAt(echo.ID(), at) || !d.labelled(echo.ID()) {
		return nil, false // Without a label, its basis was only evicted.
	}
	// A crash brings back the labels that were last released, but not the bases that went since. If one was damaged, that has been counted.
	if _, replaced := basis.Basis(); basis == nil || replaced {
		d.doubts.Add(1)
	} else {
		d.noteDamage("the basis of an echo", block.ErrDamaged)
	}
	return nil, true
}

// echoesOf returns the blocks among a file's versions that are stored as echoes of one.
func (d *Disk) echoesOf(basis block.ID, versions []tree.Stub) (echoes []block.ID) {
	for _, version := range versions {
		id := block.ID{Stub: version, Index: basis.Index}
		if id == basis {
			continue
		} else if its, isEcho := d.basisOf(id); isEcho && its == basis {
			echoes = append(echoes, id)
		}
	}
	return echoes
}

// spareEchoesLocked gives whole frames to the echoes of a block that is about to be replaced. Its bytes may be right for them.
func (d *Disk) spareEchoesLocked(basis block.ID) error {
	for _, id := range d.echoesOf(basis, d.Versions(basis.Stub.Ino)) {
		if frame, use, ok := d.Get(id); ok {
			if err := d.carryEvacuatedLocked([]write{{frame: frame, use: use}}); err != nil {
				return err
			}
		}
	}
	return nil
}
