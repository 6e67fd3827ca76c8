package disk

import (
	"maps"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// echoesAmong returns the echoes of those of the blocks that have any.
func (d *Disk) echoesAmong(all []resident) map[block.ID][]resident {
	echoes, versions := map[block.ID][]resident{}, map[tree.Ino][]tree.Stub{}
	for _, r := range all {
		if r.id.Stub.Size < block.Size || r.at.length == block.EchoSize {
			continue
		}
		ino := r.id.Stub.Ino
		if versions[ino] == nil {
			versions[ino] = d.Versions(ino)
		}
		for _, id := range d.echoesOf(r.id, versions[ino]) {
			if at, _, ok := d.locate(id); ok && at.length == block.EchoSize {
				echoes[r.id] = append(echoes[r.id], resident{id: id, at: at})
			}
		}
	}
	return echoes
}

func (d *Disk) hasUnlabelledEcho(id block.ID) bool {
	unlabelled := slices.DeleteFunc(d.Versions(id.Stub.Ino), func(v tree.Stub) bool { return d.labelled(block.ID{Stub: v, Index: id.Index}) })
	return len(d.echoesOf(id, unlabelled)) > 0
}

// withoutBases leaves out the blocks whose echoes are to stay. Those are hydrated, with a label or without, so only eviction may take them.
func (d *Disk) withoutBases(going []resident) []resident {
	goes, echoes := map[block.ID]bool{}, d.echoesAmong(going)
	for _, r := range going {
		goes[r.id] = true
	}
	return slices.DeleteFunc(going, func(r resident) bool {
		return slices.ContainsFunc(echoes[r.id], func(echo resident) bool { return !goes[echo.id] })
	})
}

// coverBases adds to covered the blocks without a label that have an echo which a rule covers.
func (d *Disk) coverBases(all []resident, areLabelled []bool, covered map[block.ID]bool) {
	var others []resident
	for i, r := range all {
		if !areLabelled[i] && !covered[r.id] {
			others = append(others, r)
		}
	}
	echoes := d.echoesAmong(others)
	wanted := d.covered(slices.Concat(slices.Collect(maps.Values(echoes))...))
	for basis, its := range echoes {
		if slices.ContainsFunc(its, func(echo resident) bool { return wanted[echo.id] }) {
			covered[basis] = true
		}
	}
}

// echoesGoingWith returns the echoes of those blocks that are still listed at the given places.
func (d *Disk) echoesGoingWith(going []resident) (all []resident) {
	echoes := d.echoesAmong(going)
	for _, r := range going {
		if len(echoes[r.id]) == 0 || d.mayTurnUp(r.id) { // After indexUnread, dropDangling looks again.
			continue
		}
		var now location
		_ = d.view(func(x *index) error { now, _ = x.location(r.id); return nil })
		if now.samePlace(r.at) {
			all = append(all, echoes[r.id]...)
		}
	}
	return all
}

// mayTurnUp reports whether a frame that counts may lie in a file which the index lacks as yet.
func (d *Disk) mayTurnUp(id block.ID) bool {
	return d.indexing.Load() || d.unread() != nil && d.labelled(id)
}

// dropIfBaseless is for an echo whose basis went without a drop, as with a lost segment, or which was listed again afterwards.
func (d *Disk) dropIfBaseless(id block.ID, at location) bool {
	if !isEchoAt(id, at) {
		return false
	}
	basis, isEcho := d.basisOf(id)
	if !isEcho || d.mayTurnUp(basis) {
		return false
	} else if _, ok := d.basisRow(basis); ok || d.mayTurnUp(basis) || !d.dropAt(id, at) {
		return false
	}
	if d.labelled(id) {
		d.doubts.Add(1)
	}
	return true
}

// withoutBaseless is for listings that are made before dropDangling has run.
func (d *Disk) withoutBaseless(ids []block.ID) []block.ID {
	if d.dangling.Load() == 0 {
		return ids
	}
	return slices.DeleteFunc(ids, func(id block.ID) bool {
		if !mayEcho(id) {
			return false
		}
		_, has := d.Has(id)
		return !has
	})
}
