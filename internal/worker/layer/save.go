package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

type saveOrder struct {
	Spec
	ID, Dir        string
	Last, HasProof bool
}

// save copies a kept layer's changes out, and counts the files that the user may not read.
func (l *layer) save(ctx context.Context, to target, last bool) (unreadable int64, err error) {
	if !l.isKept() {
		return 0, nil
	}
	order := saveOrder{Spec: l.Spec, ID: l.id, Dir: l.dir, Last: last, HasProof: to.proof != nil}
	order.Keep = to.Path
	if err = l.mountDisk(); err == nil {
		err = saver.run(ctx, order, &unreadable, nil, nil, to.proof)
	}
	if err != nil {
		host, _ := os.Hostname()
		err = fmt.Errorf("the job's writes can't be copied to %q: %w; they stay on %s, so mend that and run `farsnap layers save %s` there", to.Path, err, host, l.id)
	}
	return unreadable, err
}

// saver reads the upper directory as root, since its user can't list all of that. It never touches
// the kept directory, but passes each entry and its open file to a receiver.
var saver = defineTask("farsnap-save", func(o saveOrder) (unreadable int64, err error) {
	if err := os.Chdir(o.Dir); err != nil {
		return 0, err
	}
	before, err := loadBaseline()
	if err == nil && !o.Last {
		err = before.doubtChanges()
	}
	if err != nil {
		return 0, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	conn, err := local.FileConn(os.NewFile(uintptr(pair[0]), "socket"))
	if err != nil {
		return 0, err
	}
	var kept uuid.UUID
	received := make(chan error)
	go func() {
		err := receiver.run(context.Background(), receiveOrder{o, before.kept}, &kept, new(o.user()), theirs, inheritedProof(o.HasProof))
		theirs.Close()
		received <- err
	}()
	s := newSender(conn, o, before)
	err = s.sendChanges()
	conn.Close()
	if theirErr := <-received; err == nil || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		err = cmp.Or(theirErr, err)
	}
	if err != nil || o.Last {
		return int64(len(s.unreadable)), err
	}
	return int64(len(s.unreadable)), baseline{kept, s.stamps}.save()
})
