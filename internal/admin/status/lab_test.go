package status_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/rpc/pki"
)

func init() { labtest.DetectRaces = true }

// hang is no speed limit: it only ends a test that hangs.
const hang = 2 * time.Minute

// await runs `status --json`, which must succeed, until its report passes the check.
func await(t *testing.T, l *labtest.Lab, as string, check func(*assert.CollectT, *status.Report)) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := l.Command(as, "status", "--json").Output()
		require.NoError(t, err)
		var r status.Report
		require.NoError(t, json.Unmarshal(output, &r))
		check(t, &r)
	}, hang, 200*time.Millisecond)
}

func states(r *status.Report) map[string]string {
	byName := map[string]string{}
	for _, node := range r.Nodes {
		byName[node.Name] = node.State
	}
	return byName
}

func TestEveryMachineSeesAHealthySite(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Stores: 2})
	l.Run("catalog-0", "pin", "train-7")
	l.Run(lab.Source, "snapshot", "--wait")
	for _, as := range []string{lab.Source, "catalog-1", "store-0"} {
		await(t, l, as, func(t *assert.CollectT, r *status.Report) {
			assert.Empty(t, r.Problems)
			require.NotNil(t, r.Head)
			require.NotNil(t, r.Link)
			assert.EqualValues(t, 2, r.Head.Number)
			assert.Positive(t, r.Link.Classes["tree"].WireBytes)
			assert.Contains(t, fmt.Sprint(r.Source.Notes), "synthetic")
			assert.Len(t, r.Holds, 2)
			require.Len(t, r.Jobs, 1)
			assert.Equal(t, "train-7", r.Jobs[0].Name)
			assert.EqualValues(t, 1, r.Jobs[0].Snapshot)
		})
	}

	watch := l.Command("store-1", "status", "--watch")
	output, err := watch.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watch.Start())
	lines := bufio.NewScanner(output)
	for reports := 0; reports < 2; {
		require.True(t, lines.Scan())
		require.NotContains(t, lines.Text(), "\x1b")
		if strings.HasPrefix(lines.Text(), "Head") {
			reports++
		}
	}
	require.NoError(t, watch.Process.Signal(os.Interrupt))
	require.NoError(t, watch.Wait())
}

func TestEachDaemonWarnsOfItsOwnCertificate(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Stores: 1})
	certs := filepath.Join(l.Dir, "certs")
	ca, err := tls.LoadX509KeyPair(filepath.Join(certs, "ca.crt"), filepath.Join(certs, "ca.key"))
	require.NoError(t, err)
	names := []string{lab.Source, "catalog-1", "catalog-2", "store-0", "worker-0"}
	for _, name := range names {
		path := filepath.Join(certs, name+".crt")
		cert, err := pki.ReadCertificate(path)
		require.NoError(t, err)
		cert.NotAfter = time.Now().Add(48 * time.Hour)
		der, err := x509.CreateCertificate(rand.Reader, cert, ca.Leaf, cert.PublicKey, ca.PrivateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
	}
	await(t, l, "worker-0", func(t *assert.CollectT, r *status.Report) {
		for _, name := range names {
			assert.Contains(t, fmt.Sprint(r.Problems), "farsnap cert renew "+name)
		}
	})
}

func TestItReportsWhateverIsDown(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Stores: 2})
	await(t, l, "store-0", func(t *assert.CollectT, r *status.Report) {
		assert.NotNil(t, r.Link)
		// A store that has yet to offer its blocks to one that then stops would go on copying.
		assert.Equal(t, []string{"serving", "serving"}, []string{states(r)["store-0"], states(r)["store-1"]})
	})
	require.NoError(t, l.Pause("catalog-0"))
	require.NoError(t, l.Kill("catalog-1"))
	require.NoError(t, l.Pause("store-1"))
	_, err := l.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	await(t, l, "store-0", func(t *assert.CollectT, r *status.Report) {
		require.NotNil(t, r.Head)
		assert.EqualValues(t, 1, r.Head.Number)
		assert.True(t, r.Source != nil && r.Source.Stale)
		for _, name := range []string{"catalog-0", "catalog-1", "store-1"} {
			assert.Equal(t, status.Unreachable, states(r)[name])
			assert.Contains(t, fmt.Sprint(r.Problems), "farsnap retire --dead "+name)
		}
		assert.Equal(t, "serving", states(r)["store-0"])
		assert.Contains(t, fmt.Sprint(r.Problems), "no new job can start")
		assert.Contains(t, fmt.Sprint(r.Problems), "can't reach the source")
	})

	require.NoError(t, l.Kill("catalog-2"))
	require.NoError(t, l.Pause(lab.Source))
	for as, problems := range map[string]int{"store-0": 3, lab.Source: 1, "worker-0": 4} {
		await(t, l, as, func(t *assert.CollectT, r *status.Report) {
			assert.Nil(t, r.Head)
			assert.Len(t, r.Problems, problems)
		})
	}
}

func TestARetiredDestinationIsAProblemUntilItIsTakenBack(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1})
	assert.Contains(t, l.Run(lab.Source, "holds", "retire", "destination"), `"destination" is retired`)
	await(t, l, "store-0", func(t *assert.CollectT, r *status.Report) {
		assert.Contains(t, fmt.Sprint(r.Problems), "farsnap takeover destination")
	})
	l.Run(lab.Source, "takeover", "destination")
	await(t, l, "store-0", func(t *assert.CollectT, r *status.Report) { assert.Empty(t, r.Problems) })
}

func TestASlowSeedShowsItsTimeLeft(t *testing.T) {
	t.Parallel()
	c, err := lab.Create(labtest.Dir(t), lab.Options{
		Program: labtest.Program(t), Synthetic: &config.Synthetic{Files: 300_000, Seed: 1}, Catalogs: 1, Stores: 1, Rate: 1e6,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Down()) })
	require.NoError(t, c.Start(t.Context(), lab.All))
	cfg, err := config.Load(c.Config("store-0"))
	require.NoError(t, err)
	reporter, err := status.Connect(cfg)
	require.NoError(t, err)
	defer reporter.Close()
	require.Eventually(t, func() bool {
		r := reporter.Report(t.Context())
		return r.Transfer != nil && r.Transfer.SecondsLeft > 0 && r.Transfer.Sender == "source" && r.Head != nil && r.Head.Number == 0
	}, hang, 50*time.Millisecond)
}

func TestAnOrdinaryUserSeesViewsAndNamesStayText(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	const name = "a\x1b[2J\u009b<b>"
	top := labtest.Dir(t)
	require.NoError(t, os.MkdirAll(filepath.Join(top, "copy", name), 0o755))
	for i := range 20 {
		require.NoError(t, os.WriteFile(filepath.Join(top, "copy", name, fmt.Sprint(i)), []byte(name), 0o644))
	}
	require.NoError(t, lab.FinishCopy(filepath.Join(top, "copy")))
	l := labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: top + "/*"}, Catalogs: 1, Stores: 1, Workers: 1, RTT: config.Duration(60 * time.Millisecond)})
	at := filepath.Join(labtest.Dir(t), name)
	require.NoError(t, os.Mkdir(at, 0o755))
	l.Run("worker-0", "mount", at, "--pin", "plain", "--subtree", name)
	l.Run("worker-0", "mount", labtest.Dir(t), "--pin", "eager", "--look-ahead")
	_, err := os.ReadFile(filepath.Join(at, "0"))
	require.NoError(t, err)

	require.EventuallyWithT(t, func(c *assert.CollectT) { // A slow commit is a problem in the report that meets it.
		asNobody := l.Command("worker-0", "status")
		asNobody.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		text, err := asNobody.Output()
		require.NoError(c, err)
		assert.NotContains(t, string(text), "[2J", "the path is another user's")
		for _, want := range []string{"all is well", `"plain".*stalled .* on 1 cold open.*--look-ahead`, `"eager".*went unread`, "store-0.*serving", "hit rate"} {
			assert.Regexp(c, want, string(text))
		}
	}, hang, 200*time.Millisecond)
	assert.Regexp(t, `"plain".*a\\x1b\[2J.*stalled`, l.Run("worker-0", "status"))

	l.Run(lab.Source, "limit", "--weight", name+"=2")
	for _, command := range [][]string{{"worker-0", "status"}, {"worker-0", "pins"}, {lab.Source, "holds"}, {lab.Source, "limit"}} {
		for _, args := range [][]string{command[1:], slices.Concat(command[1:], []string{"--json"})} {
			assert.NotRegexp(t, "[\x1b\u009b]", l.Run(command[0], args...), args)
		}
	}
	refusal, err := l.Command("worker-0", "mount", filepath.Join(top, name)).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(refusal), `a\x1b[2J`)
	assert.NotRegexp(t, "[\x1b\u009b]", string(refusal))

	_, err = l.Link(t.Context(), lab.LinkCut)
	require.NoError(t, err)
	reader := l.Command("worker-0", "run", "--at", labtest.Dir(t), "--", "sh", "-c", `cat "$FARSNAP_ROOT"/*/19`)
	require.NoError(t, reader.Start())
	await(t, l, "worker-0", func(t *assert.CollectT, r *status.Report) { assert.Greater(t, r.OldestWaitSeconds, 0.5) })
	_, err = l.Link(t.Context(), lab.LinkHeal)
	require.NoError(t, err)
	require.NoError(t, reader.Wait())

	require.NoError(t, l.Pause("worker-0"))
	defer func() { assert.NoError(t, l.Resume("worker-0")) }()
	await(t, l, "worker-0", func(t *assert.CollectT, r *status.Report) {
		assert.Contains(t, fmt.Sprint(r.Problems), "farsnap agent")
		assert.NotNil(t, r.Head, "root can ask the nodes without the agent")
	})
}
