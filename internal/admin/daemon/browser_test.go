package daemon_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

var screenshot = flag.String("screenshot", "", "save the status page as this PNG file")

func browse(t *testing.T, url string, action string) string {
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1280,1300", action, url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "chromium", args...).Output()
	require.NoError(t, err)
	return string(output)
}

func TestThePageInABrowser(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "chromium")
	const name = `<script>document.title="taken"</script><img src=x>`
	l := labtest.Up(t, lab.Options{Stores: 2})
	url := l.StatusURL("catalog-0")
	s := l.Site()
	_, err := s.Control().Pin(t.Context(), &pb.PinRequest{Id: "0123456789abcdef", Name: "train-7", Owner: &pb.Owner{User: name + "\x1b"}})
	require.NoError(t, err)
	ino := tree.Ino(1 << 40)
	require.Eventually(t, func() bool {
		ino++
		// The store that is down might have the block, so the call would wait for it.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = s.Hydrate(ctx, site.Ask{Job: name}, []block.ID{{Stub: tree.Stub{Ino: ino, Version: tree.Version{Number: 1}, Size: 1}}})
		return strings.Count(get(t, url), `d="M`) == 14
	}, 40*time.Second, 200*time.Millisecond, "every series gets a line")
	// Only now: with a store down, a read of a block that the source lacks would wait for it.
	require.NoError(t, l.Kill("store-1"))
	require.Eventually(t, func() bool { return strings.Contains(get(t, url), "unreachable") }, 40*time.Second, 200*time.Millisecond)

	document, err := html.Parse(strings.NewReader(browse(t, url, "--dump-dom")))
	require.NoError(t, err)
	texts := map[string][]string{}
	for node := range document.Descendants() {
		if node.Type != html.ElementNode {
			continue
		}
		var text string
		if node.FirstChild != nil {
			text = node.FirstChild.Data
		}
		texts[node.Data] = append(texts[node.Data], text)
		for _, a := range node.Attr {
			assert.False(t, a.Key == "src" || a.Key == "href" && a.Val != "data:,", "an outside asset: %v", a)
		}
	}
	assert.Equal(t, []string{"farsnap: problems (1)"}, texts["title"])
	assert.Equal(t, []string{"Lag", "Link use", "Hit rate", "Workers", "Workers' bytes, from", "States", "Jobs", "Link", "Holds", "Nodes"}, texts["h2"])
	assert.Len(t, texts["svg"], 5)
	assert.Contains(t, fmt.Sprint(texts["strong"]), `store "store-1"`)
	assert.Subset(t, texts["td"], []string{`"train-7"`, fmt.Sprintf("%q", name), fmt.Sprintf("%q", name+"\x1b"), "leader", "unreachable"})
	assert.Empty(t, texts["script"])
	assert.Empty(t, texts["img"])
	if *screenshot != "" {
		browse(t, url, "--screenshot="+*screenshot)
	}
}
