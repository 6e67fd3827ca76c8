// Package console is the operator's end of the source: a client for the verbs, and the holds as those print them.
package console

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var errSilent = errors.New("the source daemon doesn't answer")

// Client is the operator's connection to the source daemon. Its errors are for
// the user.
type Client struct {
	pb.SourceClient
	conn *grpc.ClientConn
	stop context.CancelFunc
}

// Dial connects to the daemon that runs with the same config. A call fails at once if none
// does, and waits for a slow one until its context ends.
func Dial(cfg *config.Config) (*Client, error) {
	if cfg.Source == nil {
		return nil, NoSection(cfg)
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return nil, err
	}
	explain := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		switch err := call(wire.SayWhoAsks(ctx), method, req, reply, conn, options...); {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case status.Code(err) == codes.Unavailable:
			return fmt.Errorf("%w at %s (%s); start it with `farsnap source`", errSilent, cfg.Source.Listen, status.Convert(err).Message())
		default:
			return errors.New(status.Convert(err).Message())
		}
	}
	conn, err := id.Dial(cfg.Source.Listen, pki.Source, append(wire.Local(cfg.Source.Listen), grpc.WithUnaryInterceptor(explain))...)
	if err != nil {
		return nil, err
	}
	// The status page keeps its client for as long as the daemon runs, and keys are replaced meanwhile.
	ctx, stop := context.WithCancel(context.Background())
	go id.Follow(ctx)
	return &Client{SourceClient: pb.NewSourceClient(conn), conn: conn, stop: stop}, nil
}

// Close ends the connection.
func (c *Client) Close() error {
	c.stop()
	return c.conn.Close()
}

// Greeted reports whether the daemon has answered the connection.
func (c *Client) Greeted() bool { return c.conn.GetState() != connectivity.Connecting }

// Snapshot takes a snapshot now. With wait, it returns once that one or a later
// one is applied.
func (c *Client) Snapshot(ctx context.Context, wait bool) (tree.Snapshot, error) {
	reply, err := c.Take(ctx, &pb.TakeRequest{Wait: wait})
	return reply.GetSnapshot().Tree(), err
}

// Report fetches the source's state.
func (c *Client) Report(ctx context.Context) (*pb.SourceReport, error) {
	return c.SourceClient.Report(ctx, &pb.SourceReportRequest{NamePins: true})
}

// NoSection is the error for a config that is not the source's.
func NoSection(cfg *config.Config) error {
	return fmt.Errorf("%s has no [source] section; run this at the source, with its config", cfg.Path)
}
