package doctor

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/base/release"
	"farsnap/internal/node"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	checkTimeout = 5 * time.Second
	// maxClockOffset matters to the lag and ages that are shown, never to safety.
	maxClockOffset = 2 * time.Second
)

// clashes fails a port that another key of the config has too. Each would be free by itself.
func (r *Report) clashes(key, address string) bool {
	host, port, _ := net.SplitHostPort(address)
	isAny := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	for _, other := range r.ports {
		if other.port == port && port != "0" && port != "" && (other.host == host || isAny(host) || isAny(other.host)) {
			r.add("port", Failure, "choose another port for one of them", "%s: %s is also the port of %s", key, address, other.key)
			return true
		}
	}
	r.ports = append(r.ports, ownPort{key, host, port})
	return false
}

type ownPort struct{ key, host, port string }

// port passes if the address is free, or this machine's daemon has it.
func (r *Report) port(ctx context.Context, id *wire.Identity, key, address string, role pki.Role) {
	if r.clashes(key, address) {
		return
	}
	listener, err := wire.Listen(key, address)
	if err == nil {
		_ = listener.Close()
		r.ok("port", "%s: %s is free", key, address)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if id != nil && id.NameAt(ctx, address, role) == id.Certificate().Subject.CommonName {
		r.ok("port", "%s: this machine's daemon is running on %s", key, address)
		return
	}
	r.explained("port", Failure, err.Error())
}

// twin fails if this machine's daemon isn't running, and a namesake answers at its address, or once has.
func (r *Report) twin(ctx context.Context, id *wire.Identity, n *config.Node, role pki.Role) {
	if err := node.CheckNotMarked(n); err != nil {
		r.explained("directory", Failure, err.Error())
	}
	listener, err := wire.Listen("node.listen", n.Listen)
	if err != nil {
		return
	}
	_ = listener.Close()
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if id != nil && id.NameAt(ctx, n.Advertise, role) == id.Certificate().Subject.CommonName {
		r.add("port", Failure, "give this machine its own directory from `farsnap init`", "node.advertise: node %q already runs at %s", n.Name, n.Advertise)
	}
}

func (r *Report) statusPort(address string) {
	if r.clashes("status.listen", address) {
		return
	}
	listener, err := wire.Listen("status.listen", address)
	if err == nil {
		_ = listener.Close()
		r.ok("port", "status.listen: %s is free", address)
		return
	}
	client := http.Client{Timeout: checkTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	if reply, err := client.Get("http://" + address + "/metrics"); err == nil {
		defer reply.Body.Close()
		if text, _ := io.ReadAll(io.LimitReader(reply.Body, 1<<20)); strings.Contains(string(text), "farsnap_") {
			r.ok("port", "status.listen: a farsnap daemon is running on %s", address)
			return
		}
	}
	r.explained("port", Failure, err.Error())
}

// probe is an attempt to reach one daemon.
type probe struct {
	role    pki.Role
	address string
	peer    wire.Peer
	err     error
}

// peers checks the way to each daemon that this machine calls.
func (r *Report) peers(ctx context.Context, id *wire.Identity, cfg *config.Config) {
	var probes []probe
	if cfg.Node != nil {
		for _, address := range sourceMachines(ctx, id, cfg) {
			probes = append(probes, probe{role: pki.Source, address: address})
		}
	}
	for _, address := range cfg.Destination.Catalogs {
		probes = append(probes, probe{role: pki.Catalog, address: address})
	}
	runAll(ctx, id, probes)
	if slices.ContainsFunc(probes, func(p probe) bool { return p.role == pki.Catalog && p.err == nil }) {
		current := siteOf(ctx, id, cfg.Destination.Catalogs)
		if cfg.Node != nil {
			r.placement(cfg, current)
		}
		var others []probe
		for _, store := range current.GetStores() {
			others = append(others, probe{role: pki.Store, address: store.Address})
		}
		for _, mirror := range current.GetMirrors() {
			others = append(others, probe{role: pki.Catalog, address: mirror.Address})
		}
		runAll(ctx, id, others)
		probes = append(probes, others...)
	} else if cfg.Node == nil {
		r.add("link", Failure, "start the catalog nodes, or correct destination.catalogs", "no catalog node answers")
	}
	for _, p := range probes {
		r.judge(p)
	}
}

// siteOf returns nil while the catalog nodes are still forming the site.
func siteOf(ctx context.Context, id *wire.Identity, catalogs []string) *pb.Site {
	s, err := site.Connect(id, catalogs)
	if err != nil {
		return nil
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if _, err := s.Control().Workers(ctx, &pb.Empty{}); status.Code(err) == codes.Unimplemented { // `doctor` runs before an upgrade too.
		for _, protocol := range []string{"v3", "v2"} {
			if earlier := (&pb.Site{}); s.Invoke(ctx, "/farsnap."+protocol+".Control/ReadSite", &pb.Empty{}, earlier) == nil {
				return earlier
			}
		}
	}
	current, _ := s.Current(ctx)
	return current
}

func runAll(ctx context.Context, id *wire.Identity, probes []probe) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var all sync.WaitGroup
	for i := range probes {
		all.Go(func() { probes[i].err = probes[i].run(ctx, id) })
	}
	all.Wait()
}

// run keeps the quickest of a few round trips, since the first has the handshakes.
func (p *probe) run(ctx context.Context, id *wire.Identity) error {
	conn, err := id.Dial(p.address, p.role)
	if err != nil {
		return err
	}
	defer conn.Close()
	for i := range 4 {
		peer, err := wire.Probe(ctx, conn)
		if err != nil {
			return err
		}
		if i == 0 || peer.RoundTrip < p.peer.RoundTrip {
			p.peer = peer
		}
	}
	return nil
}

func (r *Report) judge(p probe) {
	who := "the " + string(p.role) + " at " + p.address
	if p.err != nil {
		// gRPC keeps only the text of a failure to connect.
		switch cause := status.Convert(p.err).Message(); {
		case strings.Contains(cause, "connection refused"):
			r.add("link", Warning, "start its daemon, or correct the address", "%s isn't running", who)
		case strings.Contains(cause, "is revoked"):
			r.add("link", Failure, "give it a new key with `farsnap cert issue`, or retire it", "%s has a revoked certificate", who)
		case strings.Contains(cause, "tls:"):
			r.add("link", Failure, "give both machines current files from one `farsnap init`, and check the address and their clocks", "%s and this machine don't accept each other: %s", who, cause)
		default:
			r.add("link", Failure, "check the address, the route and the firewalls between the two", "%s can't be reached: %s", who, cause)
		}
		return
	}
	offset := p.peer.ClockOffset.Abs()
	r.ok("link", "%s answers in %v, with a clock %v from ours", who, p.peer.RoundTrip.Round(10*time.Microsecond), offset.Round(time.Millisecond))
	if offset > maxClockOffset+p.peer.RoundTrip/2 {
		r.add("clock", Warning, "run NTP on both machines", "%s has a clock %v from ours, which skews the lag and ages shown", who, offset.Round(time.Second))
	}
	if what, remedy := pki.ExpiryProblem(p.peer.Certificate); what != "" {
		r.add("certificate", Warning, remedy, "%s", what)
	}
	if p.peer.Release != release.Version() {
		r.add("release", Warning, "finish the upgrade, and restart its daemon", "%s runs %s, and this is %s", who, p.peer.Release, release.Version())
	}
}
