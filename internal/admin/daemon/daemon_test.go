package daemon_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/admin/daemon"
	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func init() { labtest.DetectRaces = true }

const rulesDir = "../../../deploy/prometheus"

func get(t assert.TestingT, url string) string {
	response, err := http.Get(url)
	if !assert.NoError(t, err) {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	assert.Equal(t, http.StatusOK, response.StatusCode, url)
	return string(body)
}

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.Command("promtool", args...)
	cmd.Dir, cmd.Stdin = rulesDir, strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	assert.NoError(t, err, "%s", output)
}

func readRules(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(rulesDir, name))
	require.NoError(t, err)
	return string(text)
}

func TestEveryAlertPassesItsUnitTests(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "promtool")
	promtool(t, "", "check", "rules", "farsnap.rules.yml")
	promtool(t, "", "test", "rules", "farsnap.test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRules(t, "farsnap.rules.yml"), -1) {
		assert.GreaterOrEqual(t, strings.Count(readRules(t, "farsnap.test.yml"), "alertname: "+alert[1]), 2, "%s needs a quiet and a firing case", alert[1])
	}
}

func TestEveryMetricInARuleComesFromItsOwnRole(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "promtool")
	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1, Workers: 1})
	scraped := map[string]string{}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for _, name := range []string{lab.Source, "catalog-0", "store-0", "worker-0"} {
			scraped[name] = get(c, l.StatusURL(name)+"metrics")
		}
		for _, metric := range regexp.MustCompile(`farsnap_\w+`).FindAllString(readRules(t, "farsnap.rules.yml"), -1) {
			var exporters []string
			for name, text := range scraped {
				if regexp.MustCompile(`(?m)^` + metric + `[ {]`).MatchString(text) {
					exporters = append(exporters, name)
				}
			}
			want := 1
			if metric == "farsnap_role" || strings.HasPrefix(metric, "farsnap_certificate_") {
				want = len(scraped)
			}
			assert.Len(c, exporters, want, metric)
		}
		assert.Contains(c, scraped["catalog-0"], "\nfarsnap_site_has_leader 1\n")
		assert.Contains(c, scraped["catalog-0"], "\nfarsnap_replica_source_up 1\n")
	}, 40*time.Second, 200*time.Millisecond)
	for _, name := range []string{"store-0", "worker-0"} { // These make no report until the first visit.
		assert.Contains(t, get(t, l.StatusURL(name)), "snapshot 1, taken", name)
	}
	for name := range scraped {
		get(t, l.StatusURL(name)) // This joins any report that is being made.
	}
	time.Sleep(2 * time.Second) // A page reuses its report for so long.
	for name, text := range scraped {
		promtool(t, text, "check", "metrics")
		assert.Contains(t, get(t, l.StatusURL(name)), "snapshot 1, taken", name)
	}

	require.NoError(t, l.Kill("store-0"))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Contains(c, get(c, l.StatusURL("catalog-0")+"metrics"), "\nfarsnap_site_unreachable_nodes{role=\"store\"} 1\n")
	}, 40*time.Second, 200*time.Millisecond)
}

// run is a daemon that only calls serve. It returns what was logged.
func run(t *testing.T, listen string, serve func()) (string, error) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	stderr, logger := os.Stderr, slog.Default()
	defer func() { os.Stderr = stderr; slog.SetDefault(logger) }()
	os.Stderr = log
	cfg := &config.Config{Agent: &config.Agent{}, Status: &config.Status{Listen: listen}}
	failure := daemon.Run(t.Context(), daemon.Agent, cfg, func(context.Context, *config.Config) error { serve(); return nil })
	text, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	return string(text), failure
}

func TestTheServerIsOnLoopbackAndReadOnly(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(taken.Addr().String())
	_, err = run(t, ":"+port, func() { t.Error("it served") })
	require.ErrorContains(t, err, "status.listen: 127.0.0.1:"+port+" is already in use")

	require.NoError(t, taken.Close())
	_, err = run(t, ":"+port, func() {
		url := "http://127.0.0.1:" + port + "/"
		assert.Contains(t, get(t, url+"metrics"), `farsnap_role{role="worker"} 1`)
		response, err := http.Post(url, "text/plain", nil)
		require.NoError(t, err)
		defer response.Body.Close()
		assert.Equal(t, http.StatusMethodNotAllowed, response.StatusCode)
	})
	require.NoError(t, err)
}

func TestTheLogHasALevelAndKeepsNamesAsText(t *testing.T) {
	t.Setenv("FARSNAP_LOG", "warn")
	log, err := run(t, ":0", func() {
		slog.Info("routine")
		slog.Warn("can't read a\x1b[2J", "file", "a\nlevel=ERROR \u009b", "error", status.Error(codes.NotFound, "gone"))
	})
	require.NoError(t, err)
	assert.Regexp(t, `^time=\S+ level=WARN msg="can't read a\\x1b\[2J" file="a\\nlevel=ERROR \\u009b" error=gone\n$`, log)

	t.Setenv("FARSNAP_LOG", "loud")
	_, err = run(t, ":0", func() {})
	require.ErrorContains(t, err, "set it to debug, info, warn or error")
}
