// Package doctor checks whether a machine is fit for the roles in its config. It
// leaves nothing changed, and works before or while the daemons run.
package doctor

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"farsnap/internal/admin/deploy"
	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Level is how a check went.
type Level string

// With a warning farsnap works, though perhaps not as it should.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Failure Level = "failure"
)

// Finding is the result of one check. All but those that are OK have a remedy.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	What   string `json:"what"`
	Remedy string `json:"remedy,omitempty"`
}

// Report has the findings in the order of their checks.
type Report struct {
	Findings []Finding `json:"findings"`
	Failures int       `json:"failures"`

	ports []ownPort // that have been checked
}

// Examine makes every check that the config's roles call for.
func Examine(ctx context.Context, cfg *config.Config) *Report {
	r := &Report{}
	id := r.certificate(cfg)
	if s := cfg.Source; s != nil {
		r.fileSystem(ctx, s)
		r.floor(ctx, s)
		r.directory("source.dir", s.Dir, 0)
		r.secondPlace(ctx, cfg)
		r.port(ctx, id, "source.listen", s.Listen, pki.Source)
		r.team(ctx, id, cfg)
	}
	if n := cfg.Node; n != nil {
		role, capacity := pki.Catalog, config.Size(0)
		if n.Store != nil {
			role, capacity = pki.Store, n.Store.Capacity
			r.disks(n)
		}
		if n.Store != nil && len(n.Store.Dirs) > 0 {
			capacity = 0
		}
		r.directory("node.dir", n.Dir, capacity)
		r.port(ctx, id, "node.listen", n.Listen, role)
		r.twin(ctx, id, n, role)
		if n.Catalog != nil && !n.Catalog.Mirror {
			r.port(ctx, id, "node.catalog.peer_listen", n.Catalog.PeerListen, pki.Catalog)
		}
	}
	if cfg.Agent != nil {
		r.worker(cfg)
		r.diskCache(cfg.Agent.Disk)
		r.plugstack()
		if cfg.Agent.PeerListen != "" {
			r.port(ctx, id, "agent.peer_listen", cfg.Agent.PeerListen, pki.Worker)
		}
	}
	r.rechecks(cfg)
	source, node, agent := cfg.StatusAddresses()
	for _, address := range []string{source, node, agent} {
		if address != "" {
			r.statusPort(address)
		}
	}
	if id != nil && cfg.Destination != nil {
		r.peers(ctx, id, cfg)
	}
	return r
}

func (r *Report) add(check string, level Level, remedy, format string, args ...any) {
	r.Findings = append(r.Findings, Finding{check, level, fmt.Sprintf(format, args...), remedy})
	if level == Failure {
		r.Failures++
	}
}

func (r *Report) ok(check, format string, args ...any) { r.add(check, OK, "", format, args...) }

// explained adds a message of the usual form, "cause; remedy".
func (r *Report) explained(check string, level Level, message string) {
	what, remedy, found := strings.Cut(message, "; ")
	if !found {
		remedy = "mend that, and run `farsnap doctor` again"
	}
	r.add(check, level, remedy, "%s", what)
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	for _, f := range r.Findings {
		fmt.Fprintf(w, "%-8s %-12s %s\n", f.Level, f.Check, f.What)
		if f.Remedy != "" {
			fmt.Fprintf(w, "%21s remedy: %s\n", "", f.Remedy)
		}
	}
}

// certificate returns nil if the machine can't identify itself.
func (r *Report) certificate(cfg *config.Config) *wire.Identity {
	const check = "certificate"
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		r.explained(check, Failure, err.Error())
		return nil
	}
	cert, needed := id.Certificate(), deploy.RolesOf(cfg)
	if slices.ContainsFunc(needed, func(role pki.Role) bool { return !pki.HasRole(cert, role) }) {
		r.add(check, Failure, "copy this machine's own directory from `farsnap init`",
			"the config needs the roles %v, and the certificate of %q has %v", needed, cert.Subject.CommonName, pki.Roles(cert))
	} else if slices.ContainsFunc(pki.Roles(cert), func(role pki.Role) bool { return role != pki.Worker && !slices.Contains(needed, role) }) {
		r.add(check, Warning, "run `farsnap init` again, and copy this machine's directory",
			"the config needs only the roles %v, and the certificate of %q has %v", needed, cert.Subject.CommonName, pki.Roles(cert))
	} else if what, remedy := pki.ExpiryProblem(cert); what != "" {
		r.add(check, Warning, remedy, "%s", what)
	} else {
		r.ok(check, "%q has the roles %v until %s", cert.Subject.CommonName, pki.Roles(cert), cert.NotAfter.Format(time.DateOnly))
	}
	if info, err := os.Stat(cfg.TLS.Key); err == nil && info.Mode()&0o007 != 0 {
		r.add(check, Failure, "chmod 600 "+cfg.TLS.Key, "every user can open the key, and with it read every file of the source")
	}
	if cfg.TLS.Revoked == "" {
		r.add(check, Warning, "set tls.revoked to a copy of the CA's revoked.crl", "this machine would accept revoked certificates")
	}
	return id
}
