package wire

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pki"
)

const (
	reloadInterval   = 2 * time.Second
	reminderInterval = 24 * time.Hour
)

var (
	certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "farsnap_certificate_expiry_timestamp_seconds", Help: "When the certificate in use expires.",
	})
	certificatesRevoked = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "farsnap_certificates_revoked", Help: "The length of the revocation list in force.",
	})
)

// Follow reloads the certificate, the key and the revocation list when their files
// change, until ctx ends. A file that is half copied or wrong leaves the last good one
// in force.
func (id *Identity) Follow(ctx context.Context) {
	var loaded string
	var reminded time.Time
	for tick := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if current := id.fileContents(); current != loaded {
			const remedy = "finish copying; the last good files stay in use meanwhile"
			listErr, pairErr := id.loadRevoked(), id.loadPair()
			id.failures.Note("reload the revocation list", remedy, listErr)
			id.failures.Note("reload the certificate", remedy, pairErr)
			loaded = ""
			if id.keepRevoked() && listErr == nil && pairErr == nil {
				loaded = current
			}
		}
		if what, remedy := pki.ExpiryProblem(id.Certificate()); what != "" && time.Since(reminded) > reminderInterval {
			slog.Warn(what, "remedy", remedy)
			reminded = time.Now()
		}
	}
}

// fileContents is compared rather than the files' times, which copying may keep.
func (id *Identity) fileContents() string {
	var all []byte
	for _, path := range []string{id.files.Cert, id.files.Key, id.files.Revoked} {
		text, _ := os.ReadFile(path) // Loading reports the error.
		all = append(append(all, text...), 0)
	}
	return string(all)
}

func (id *Identity) loadPair() error {
	pair, err := pki.ReadPair(id.files, id.ca)
	if err != nil {
		return err
	}
	if err := id.refuse(pair.Leaf); err != nil {
		return fmt.Errorf("tls.cert: %w", err)
	}
	if old := id.pair.Swap(pair); old != nil && !old.Leaf.Equal(pair.Leaf) {
		slog.Info("using a new certificate", "expires", pair.Leaf.NotAfter)
	}
	certificateExpiry.Set(float64(pair.Leaf.NotAfter.Unix()))
	return nil
}

func (id *Identity) loadRevoked() error {
	if id.files.Revoked == "" {
		return nil
	}
	list, err := pki.ReadRevocations(id.files.Revoked, id.ca)
	if err != nil {
		return fmt.Errorf("tls.revoked: %w", err)
	}
	var stale error
	if what := list.Lacks(id.Revocations()); what != "" {
		stale = fmt.Errorf("%s lacks %s, which stays in force here, but not on a machine that never had it", id.files.Revoked, what)
	}
	id.failures.Note("rely on the revocation list", "copy the newest over it; if the deployment's directory was restored, first append "+
		cmp.Or(id.files.Kept, "a daemon's revoked-kept.crl")+" to its ca/revoked.crl", stale)
	list = id.Revocations().With(list)
	id.revoked.Store(&list)
	certificatesRevoked.Set(float64(list.Len()))
	id.closeRevoked()
	return nil
}

// keepRevoked saves the revocations in force, so that no list can undo one at a restart. It
// reports whether they need no more saving. A user's process has no place for them.
func (id *Identity) keepRevoked() bool {
	inForce := id.Revocations()
	if id.files.Kept == "" || inForce.Len() == 0 || unix.Access(filepath.Dir(id.files.Kept), unix.W_OK) != nil {
		return true
	}
	kept, _ := pki.ReadRevocations(id.files.Kept, id.ca) // Another daemon may share the config.
	if bytes.Equal(kept.PEM(), inForce.PEM()) {
		return true
	}
	err := durable.WriteFile(id.files.Kept, kept.With(inForce).PEM(), 0o644)
	id.failures.Note("keep the revocations in force", "free space beside "+id.files.Kept, err)
	return err == nil
}
