package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A name leads to the last pin that had it, live or ended. It outlasts the record of its
// pin, so that a job which asks for it however late gets an error, and not a newer tree.
//
// Two kinds of name are the same to all users: those of Slurm's jobs, and those of site-wide
// pins. The latter are forgotten with that record, except to their owners.

// maxNames bounds the names of all users together.
const maxNames = 200_000

// maxNameKeyBytes is over the length of any name's key.
const maxNameKeyBytes = 256

const slurmNamePrefix = commonNamePrefix + pb.SlurmPrefix

func isSlurmName(name string) bool { return strings.HasPrefix(name, pb.SlurmPrefix) }

func nameKey(uid uint32, name string) string {
	if isSlurmName(name) {
		return commonNamePrefix + name
	}
	return fmt.Sprintf("%s%d/%s", userNamePrefix, uid, name)
}

func getNamed(tx *quorum.Tx, key string) *pb.NamedPin {
	named := &pb.NamedPin{}
	tx.Get(key, named)
	return named
}

// putNamed forgets the name if named is nil.
func putNamed(tx *quorum.Tx, key string, named *pb.NamedPin) {
	if markUnwitnessed(tx, key); named == nil {
		tx.Delete(key)
	} else {
		tx.Put(key, named)
	}
}

func idAt(tx *quorum.Tx, key string) string { return getNamed(tx, key).Id }

// idOfName returns the id of the pin, live or ended, to which a user's name leads, or "".
func idOfName(tx *quorum.Tx, uid uint32, name string) string {
	if name == "" {
		return ""
	}
	if id := idAt(tx, nameKey(uid, name)); id != "" {
		return id
	}
	return idAt(tx, commonNamePrefix+name)
}

// lastOfName is idOfName for the name that a pin has.
func lastOfName(tx *quorum.Tx, pin *pb.Pin) string { return idOfName(tx, pin.Owner.GetUid(), pin.Name) }

// findNamed returns what a name or a full name means to a caller: the id that it leads
// to, and that pin if it is live and the name still means it.
func findNamed(tx *quorum.Tx, full string, caller uint32) (id string, live *pb.Pin) {
	uid, name := pb.SplitName(full, caller)
	id = idOfName(tx, uid, name)
	if pin := getPin(tx, id); pin != nil && pin.IsNamed(full, caller) {
		return id, pin
	}
	return id, nil
}

// namesInDoubt reports that a name may have a pin which the state lacks. Wiped nodes can't tell that they
// were until somebody has answered, and a source that knows nothing of them may have been wiped too.
func namesInDoubt(tx *quorum.Tx) bool {
	return unvouched(tx) || getHead(tx).Number == 0 && getInt(tx, heardKey) == 0 || getInt(tx, untoldKey) != 0 || promisePending(tx)
}

func (s service) Find(ctx context.Context, request *pb.FindRequest) (*pb.NameState, error) {
	_, name := pb.SplitName(request.Name, request.Uid)
	if err := checkName(name); err != nil {
		return nil, err
	}
	state := &pb.NameState{}
	return state, s.n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		id, pin := findNamed(tx, request.Name, request.Uid)
		state.Id, state.Live, state.Changed = id, pin != nil, pin.GetChanged()
		return !namesInDoubt(tx), checkReplaced(tx)
	})
}

// setName makes a pin's name lead to it.
func setName(tx *quorum.Tx, pin *pb.Pin) {
	named := &pb.NamedPin{Id: pin.Id, Revision: pin.Revision}
	putNamed(tx, nameKey(pin.Owner.GetUid(), pin.Name), named)
	if pin.SiteWide() {
		putNamed(tx, commonNamePrefix+pin.Name, named)
	}
}

// restoreName makes a pin's name as it was before the pin: ended, or never used.
func restoreName(tx *quorum.Tx, pin *pb.Pin) {
	key := nameKey(pin.Owner.GetUid(), pin.Name)
	if pin.Replaces == "" {
		putNamed(tx, key, nil)
	} else {
		putNamed(tx, key, &pb.NamedPin{Id: pin.Replaces, Revision: pin.Revision})
	}
}

// trimNames keeps the names to a limit. It spends the oldest ended names of
// whoever has the most, so that one user can't push out another's.
func (n *Node) trimNames(ctx context.Context, limit int) error {
	type entry struct {
		key string
		*pb.NamedPin
	}
	var excess int
	var byUser map[string][]entry
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		byUser = map[string][]entry{}
		if excess = tx.Count(userNamePrefix) + tx.Count(slurmNamePrefix) - limit; excess <= 0 {
			return nil
		}
		live := maps.Collect(quorum.List[pb.Pin](tx, pinPrefix))
		for _, prefix := range []string{userNamePrefix, slurmNamePrefix} {
			for name, named := range quorum.List[pb.NamedPin](tx, prefix) {
				if owner := ownerOfKey(prefix + name); live[named.Id] == nil {
					byUser[owner] = append(byUser[owner], entry{prefix + name, named})
				}
			}
		}
		return nil
	})
	if err != nil || excess <= 0 {
		return err
	}
	// An entry's rank is how many names its user has that are newer.
	var all []entry
	rank := map[string]int{}
	for _, entries := range byUser {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.Revision, a.Revision) })
		for i, e := range entries {
			all, rank[e.key] = append(all, e), i
		}
	}
	slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(rank[b.key], rank[a.key]) })
	ids := map[string]string{}
	for _, e := range all[:min(excess, len(all))] {
		ids[e.key] = e.Id
	}
	return cmp.Or(n.spend(ctx, ids), n.trimSpent(ctx, maxSpent))
}
