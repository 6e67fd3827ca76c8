package wire

import (
	"context"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"farsnap/internal/rpc/pb"
)

const (
	// speaksProtocol begins the refusal of an unknown call, in every release.
	speaksProtocol = "this daemon speaks protocol "
	// strangerMemory outlasts the pause of any daemon that keeps trying.
	strangerMemory = 10 * time.Second
	maxStrangers   = 16
)

var protocolOf = regexp.MustCompile(`^/farsnap\.(v[0-9]{1,3})\.`)

// OtherRelease reports whether an error's text comes from a daemon that runs, and doesn't know the call.
func OtherRelease(message string) bool { return strings.Contains(message, speaksProtocol) }

// strangers are the callers that were lately refused for their protocol. They can report
// nothing themselves, while their jobs fail.
type strangers struct {
	mu   sync.Mutex
	last map[string]time.Time // by description
}

func (s *strangers) note(ctx context.Context, method string) {
	match := protocolOf.FindStringSubmatch(method)
	if match == nil || match[1] == pb.Protocol {
		return
	}
	var host string
	if p, _ := peer.FromContext(ctx); p.Addr != nil {
		host, _, _ = net.SplitHostPort(p.Addr.String())
	}
	what := fmt.Sprintf("%q at %s speaks protocol %s, and the site %s, so its calls are refused", Caller(ctx).Subject.CommonName, host, match[1], pb.Protocol)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetLocked()
	if s.last == nil {
		s.last = map[string]time.Time{}
	}
	if _, known := s.last[what]; known || len(s.last) < maxStrangers {
		s.last[what] = time.Now()
	}
}

func (s *strangers) forgetLocked() {
	maps.DeleteFunc(s.last, func(_ string, last time.Time) bool { return time.Since(last) > strangerMemory })
}

func (s *strangers) problems() (problems []*pb.Problem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetLocked()
	for _, what := range slices.Sorted(maps.Keys(s.last)) {
		problems = append(problems, &pb.Problem{What: what, Remedy: "install the site's release there, and restart its daemons and any program that has the client in it"})
	}
	return problems
}
