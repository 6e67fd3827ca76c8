package recovery

import (
	"context"
	"net"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/grpc"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/tunnel"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
)

// Lender is a destination as a recovery found it.
type Lender struct {
	Name    string
	Tunnels <-chan net.Conn // that it has opened, since the source never dials
	Theirs
}

// Lent returns all the trees that the lenders have.
func Lent(lenders []Lender) (all tree.History) {
	for _, l := range lenders {
		all = all.With(l.Catalog...)
	}
	return all
}

func (l Lender) dial(ctx context.Context, _ string) (net.Conn, error) {
	select {
	case conn := <-l.Tunnels:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Rewind drops what the source did alone: all after the last tree that is theirs too, or was
// regained for pins, and any other tree under one of their numbers.
func Rewind(ctx context.Context, c *catalog.Catalog, theirs tree.History, regained map[uuid.UUID]bool, held []driver.Snapshot) error {
	fits := func(own tree.Snapshot) bool {
		_, taken := theirs.Numbered(own.Number)
		return !taken || theirs.Has(own)
	}
	var last tree.Snapshot
	for _, own := range c.Snapshots() {
		if theirs.Has(own) || fits(own) && regained[own.UUID] && InOrder(own, theirs.Newest(), held) {
			last = own
		}
	}
	if last.Number == 0 || c.Damage() != nil {
		return c.Wipe()
	}
	if err := c.Rollback(ctx, last); err != nil {
		return err
	}
	return c.Reclaim(ctx, fits)
}

// Borrow pulls each lent tree that c lacks, through files in scratch. It calls changed after each.
func Borrow(ctx context.Context, c *catalog.Catalog, scratch string, id *wire.Identity, lenders []Lender, changed func()) error {
	receiver := transfer.NewReceiver(c, scratch)
	conns := map[string][]*grpc.ClientConn{}
	for _, snapshot := range Lent(lenders) {
		if c.Has(snapshot.Version()) {
			continue
		}
		from, base := chooseLender(lenders, c.Snapshots(), snapshot)
		for len(conns[from.Name]) < tunnel.Count {
			conn, err := id.Dial(from.Name, pki.Catalog, grpc.WithContextDialer(from.dial))
			if err != nil {
				return err
			}
			defer conn.Close()
			conns[from.Name] = append(conns[from.Name], conn)
		}
		var err error
		if base.Number > 0 {
			err = receiver.PullSince(ctx, conns[from.Name], base, snapshot)
		} else {
			err = receiver.PullWhole(ctx, conns[from.Name], snapshot)
		}
		changed()
		if err != nil {
			return err
		}
	}
	return nil
}

// chooseLender returns the one that can send a snapshot as the difference from the newest earlier
// one that we have, and that snapshot, if there is one.
func chooseLender(lenders []Lender, have tree.History, snapshot tree.Snapshot) (Lender, tree.Snapshot) {
	lenders = slices.DeleteFunc(slices.Clone(lenders), func(l Lender) bool { return !l.Catalog.Has(snapshot) })
	for _, base := range slices.Backward(have) {
		if i := slices.IndexFunc(lenders, func(l Lender) bool { return l.Catalog.Has(base) }); i >= 0 && base.Number < snapshot.Number {
			return lenders[i], base
		}
	}
	return lenders[0], tree.Snapshot{}
}
