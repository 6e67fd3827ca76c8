package control

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// service is pb.Control.
type service struct {
	pb.UnimplementedControlServer
	n *Node
}

func (s service) Pin(ctx context.Context, request *pb.PinRequest) (*pb.PinReply, error) {
	if err := checkPinRequest(request); err != nil {
		return nil, err
	}
	if err := s.n.checkLifetime(time.Duration(request.LifetimeNanos)); err != nil {
		return nil, err
	}
	onlyJoins := request.JoinOnly && request.Claim == "" && request.Job == "" && !request.ChangesPin()
	if storeOf(ctx) != "" && request.Name != "" && !onlyJoins {
		return nil, errStore
	}
	if err := s.n.hearShown(ctx, request.Shown); err != nil {
		return nil, err
	}
	var pin *pb.Pin
	var reshared bool
	var ways []byte
	err := s.n.awaitWithin(ctx, s.n.granting, func(tx *quorum.Tx) (_ bool, err error) {
		if replaced(tx) {
			return false, errReplaced
		}
		noteCaller(ctx, tx)
		if request.Name != "" && namesInDoubt(tx) {
			return false, nil
		}
		if pin, err = findPin(tx, request); pin != nil {
			reshared, err = s.n.join(tx, pin, request)
		} else if err == nil {
			pin, err = s.n.newPin(ctx, tx, request)
		}
		if pin != nil && err == nil && request.Job != "" {
			err = tie(tx, request, pin)
		}
		ways = getWays(tx).GetEncoded()
		return pin != nil, err
	})
	if err != nil {
		return nil, err
	}
	if pin.Name != "" {
		awaited := []string{nameKey(pin.Owner.GetUid(), pin.Name), jobPrefix + request.Job}
		if request.ChangesPin() || request.Claim != "" {
			awaited = append(awaited, settingsMark(pin))
		}
		if err := s.n.awaitWitnessed(ctx, awaited...); err != nil {
			return nil, err
		}
	}
	created := pin.Id == request.Id
	if created {
		logPin(ctx, "a pin was made", pin, request.Owner)
	} else if reshared {
		logPin(ctx, "a pin's sharing was changed", pin, request.Owner)
	}
	return &pb.PinReply{Pin: pin, Created: created, HeadsWays: ways, Source: s.n.source.Load().For(pin)}, nil
}

// findPin returns the live pin that a request repeats or joins, or nil if it may
// make one.
func findPin(tx *quorum.Tx, request *pb.PinRequest) (*pb.Pin, error) {
	if id := tieOf(tx, request.Job); id != "" {
		return tiedPin(tx, id, request)
	}
	if freed, err := dropNamesakes(tx, request); freed || err != nil {
		return nil, err
	}
	caller := request.Owner.GetUid()
	owner, name := pb.SplitName(request.Name, caller)
	if pin := getPin(tx, request.Id); pin != nil {
		if pin.Name != name {
			return nil, status.Errorf(codes.AlreadyExists, "pin id %s belongs to another pin; choose a random id for each", request.Id)
		}
		return pin, nil
	}
	if getEnded(tx, request.Id) != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "pin %s has ended; start the job again", request.Id)
	}
	id, pin := findNamed(tx, request.Name, caller)
	// Root may make the pin of another user's Slurm job, so that the job can be requeued.
	mayMake := owner == caller || caller == 0 && isSlurmName(name)
	switch {
	case pin != nil:
		return pin, nil
	case request.Claim != "":
		return nil, status.Errorf(codes.NotFound, "no pin named %q is left to claim; see `farsnap pins`, "+
			"or start the name on the newest snapshot with `farsnap pin --afresh %s`", request.Name, name)
	case !mayMake:
		return nil, status.Errorf(codes.PermissionDenied, "permission denied: uid %d has no live pin named %q, and only they can make it; see `farsnap pins`", owner, name)
	case request.JoinOnly:
		return nil, status.Errorf(codes.NotFound, "no live pin is named %q; make it with `farsnap pin`, or see `farsnap pins`", request.Name)
	case id != "" && request.Afresh && request.Seen != nil && (request.Seen.Live || request.Seen.Id != id):
		return nil, errLate
	case name != "" && mayBeLost(request, getAmnesia(tx)):
		return nil, status.Errorf(codes.FailedPrecondition, "%s; if no job still uses %q, run `farsnap pin --afresh %[2]s` to start it on the newest snapshot",
			pb.NamesUnknown, name)
	case request.Afresh || isFree(tx, request, id):
		return nil, nil
	}
	return nil, status.Errorf(codes.FailedPrecondition, "pin %q %s; run `farsnap pin %s` to start it afresh on the newest snapshot",
		name, howItEnded(tx, id), name)
}

// isFree reports whether a request may start a name that has no live pin, and leads to that id.
func isFree(tx *quorum.Tx, request *pb.PinRequest, id string) bool {
	uid, name := pb.SplitName(request.Name, request.Owner.GetUid())
	if own, _ := pb.SplitJob(request.Job); own != "" && own == name {
		// A job that has had a tree is tied to it, and this one isn't. A pin that ended long ago was
		// that of an earlier job with its id. After a recent end, only the job's start may go on.
		return id == "" || getEnded(tx, id) == nil
	}
	// A shell's name is random, so it needn't fear a full shard.
	return id == "" && (name == "" || request.Shell || !isSpent(tx, nameKey(uid, name)))
}

func howItEnded(tx *quorum.Tx, id string) string {
	switch ended := getEnded(tx, id); {
	case getPin(tx, id) != nil:
		return "was open to all users, and is now its owner's"
	case ended == nil:
		return "ended long ago, or before a restore"
	case ended.Lapsed:
		return "lapsed because nothing renewed it"
	}
	return "was ended"
}

// join renews a pin for a caller who may use it, and reports whether its sharing has changed.
func (n *Node) join(tx *quorum.Tx, pin *pb.Pin, request *pb.PinRequest) (reshared bool, err error) {
	caller := request.Owner.GetUid()
	owner, _ := pb.SplitName(pin.Name, pin.Owner.GetUid())
	privileged, tied := caller == owner || caller == 0, tieOf(tx, request.Job) == pin.Id
	if err := claimFor(tx, pin, request, privileged); err != nil {
		return false, err
	}
	switch {
	case !privileged && !pin.Shared() && !tied:
		return false, status.Errorf(codes.PermissionDenied,
			"permission denied: pin %q of user %q isn't shared; they can share it with `farsnap pin --share %[1]s`",
			pin.Name, pin.Owner.GetUser())
	case !privileged && request.ChangesPin():
		return false, status.Errorf(codes.PermissionDenied, "pin %q belongs to %q; only that user or root can change who may join it, or its lifetime",
			pin.Name, pin.Owner.GetUser())
	case len(request.Subtree) > 0 && !slices.Equal(request.Subtree, pin.Subtree):
		shown := "another directory"
		if privileged {
			shown = pin.Subtrees().Quoted()
		}
		return false, status.Errorf(codes.FailedPrecondition, "pin %q shows %s, not %s; leave out --subtree to join it, or use another name",
			pin.Name, shown, tree.Subtrees(request.Subtree).Quoted())
	}
	if !tied && pin.Id != request.Id { // A repeat gets the first call's answer.
		if err := cmp.Or(checkAlike(tx, pin, request), checkFresh(request, pin), checkAge(request, pin.Snapshot, "a pin stays on its snapshot, so use a new name, or allow more")); err != nil {
			return false, err
		}
	}
	n.renew(tx, pin)
	if pin.Id == request.Id {
		return false, nil
	}
	if request.Afresh || request.Job != "" && !tied {
		tx.Put(usePrefix+pin.Id, wrapperspb.UInt64(rand.Uint64())) // Not a count, so that jobs which start together don't conflict.
	}
	if len(pin.Subtree) > 0 && !pin.Joined {
		pin.Joined = true
		tx.Put(pinPrefix+pin.Id, pin)
	}
	if !request.ChangesPin() {
		return false, nil
	}
	sharing, lifetime := cmp.Or(request.Sharing, pin.Sharing), cmp.Or(request.LifetimeNanos, pin.LifetimeNanos)
	if seen := request.Seen; seen != nil && (seen.Id != pin.Id || seen.Changed != pin.Changed) {
		// An earlier attempt may have made this change. Starting over would never end while the witnesses are slower than an attempt's limit.
		if seen.Id == pin.Id && seen.Changed < pin.Changed && sharing == pin.Sharing && lifetime == pin.LifetimeNanos {
			return false, nil
		}
		return false, errLate
	}
	// It counts as a change even if the sharing is so already, which stops an earlier call that is still on its way.
	reshared, pin.Sharing, pin.LifetimeNanos, pin.Changed = sharing != pin.Sharing, sharing, lifetime, revision(tx)
	addPin(tx, pin, idAt(tx, nameKey(pin.Owner.GetUid(), pin.Name)) != pin.Id)
	markUnwitnessed(tx, settingsMark(pin))
	return reshared, nil
}

// settingsMark stands for a change to a pin that leaves its name's tree as it is. Only whoever asked for that waits for the witnesses.
func settingsMark(pin *pb.Pin) string { return nameKey(pin.Owner.GetUid(), pin.Name) + " settings" }

// errLate goes to nobody if the caller has moved on. One that still waits looks again.
var errLate = status.Error(codes.Aborted, "the pin has changed since this call looked at it; call again")

// newPin pins the head or its model's tree, or returns nil if the caller must wait for a newer one.
// The transaction got the head, so it commits only if that is still the head.
func (n *Node) newPin(ctx context.Context, tx *quorum.Tx, request *pb.PinRequest) (*pb.Pin, error) {
	head, site := getHead(tx), origin(tx)
	if dismissed(tx, request.AtLeast) {
		return nil, status.Errorf(codes.FailedPrecondition, "this worker remembers snapshot %d, which the operator has dismissed; "+
			"stop the agent, delete pins/high-water.json from agent.dir, and start it again", request.AtLeast)
	}
	if !n.witness(tx, request.AtLeast, callerName(ctx), false) || head.Number < max(request.Fresh, 1) || len(site) == 0 || headInDoubt(tx) {
		return nil, nil
	}
	model, err := modelOf(tx, request)
	if model != nil {
		err = checkAge(request, model.Snapshot, "leave out --like, or allow more")
	} else if err == nil {
		err = checkAge(request, pb.FromSnapshot(head), "the destination has none newer, and `farsnap status` shows why")
	}
	if err != nil {
		return nil, err
	}
	uid, name := pb.SplitName(request.Name, request.Owner.GetUid())
	own, _ := pb.SplitJob(request.Job)
	if err := n.room().admitPin(tx, uid, own != "" && own == name); err != nil {
		return nil, err
	}
	owner := request.Owner
	if uid != owner.GetUid() {
		owner = &pb.Owner{Uid: uid, User: fmt.Sprint(uid), Host: owner.GetHost()}
	}
	pin := &pb.Pin{
		Id: request.Id, Name: name, Snapshot: pb.FromSnapshot(head), Subtree: request.Subtree, Owner: owner,
		CreatedUnix: time.Now().Unix(), Hold: head.Number, Revision: revision(tx), Replaces: idOfName(tx, uid, name),
		Sharing: cmp.Or(request.Sharing, pb.Sharing_SHARING_PRIVATE), Store: storeOf(ctx), Site: site, Changed: revision(tx), Shell: request.Shell,
		LifetimeNanos: request.LifetimeNanos,
	}
	if model != nil {
		if err := makeLike(tx, pin, model); err != nil {
			return nil, err
		}
	}
	addPin(tx, pin, true)
	return pin, nil
}

// getIfAny returns nil for an absent key.
func getIfAny[T any, M interface {
	*T
	proto.Message
}](tx *quorum.Tx, key string) M {
	if message := M(new(T)); tx.Get(key, message) {
		return message
	}
	return nil
}

func getPin(tx *quorum.Tx, id string) *pb.Pin { return getIfAny[pb.Pin](tx, pinPrefix+id) }

func getEnded(tx *quorum.Tx, id string) *pb.EndedPin {
	return getIfAny[pb.EndedPin](tx, endedPrefix+id)
}

// hasEnded takes a pin that isn't live for ended, if it is old enough to have been forgotten.
func hasEnded(tx *quorum.Tx, id string, revision int64) bool {
	return getEnded(tx, id) != nil || revision <= getInt(tx, forgottenKey)
}

func addPin(tx *quorum.Tx, pin *pb.Pin, takeName bool) {
	tx.Put(pinPrefix+pin.Id, pin)
	putInt(tx, renewPrefix+pin.Id, int64(uptime(tx)))
	tx.Put(ownedPrefixOf(pin.Owner.GetUid())+pin.Id, &pb.Empty{})
	for _, model := range pin.Inherits {
		tx.Put(heirKey(model, pin.Id), &pb.Empty{})
	}
	if pin.Name != "" && takeName {
		setName(tx, pin)
	}
}

func certificateName(ctx context.Context) string { return wire.Caller(ctx).Subject.CommonName }

func callerName(ctx context.Context) string { return fmt.Sprintf("worker %q", certificateName(ctx)) }

// errStore confines a store to what `warm` and `evict` need when they are run there.
var errStore = status.Error(codes.PermissionDenied,
	"a store's certificate can't make or end users' pins; run this on a worker or a catalog node")

// storeOf returns the caller's name if a store is all that it is, and otherwise "".
func storeOf(ctx context.Context) string {
	if caller := wire.Caller(ctx); pki.HasRole(caller, pki.Catalog) || pki.HasRole(caller, pki.Worker) {
		return ""
	}
	return certificateName(ctx)
}
