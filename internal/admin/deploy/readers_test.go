package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadersGetTheSourcesSettingsAndAddressesOfTheirOwn(t *testing.T) {
	describe := func(replacements ...string) (*Plan, error) {
		path := filepath.Join(t.TempDir(), "sites.toml")
		text := strings.NewReplacer(replacements...).Replace(Example + "[[reader]]\nname = 'nfs2'\naddress = 'nfs2.ashford.example'\n")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return Describe(path)
	}
	edits := []string{
		"# look_ahead = true", "look_ahead = true", "# catalog_copy", "catalog_copy",
		"[source.btrfs]\nsubvolume", "[source.directory]\nkept_for = '24h'\nfollow",
	}
	plan, err := describe(edits...)
	require.NoError(t, err)
	first, second := *plan.machines[0].config.Source, *plan.machines[1].config.Source
	assert.Equal(t, "nfs1.ashford.example:7400", first.Advertise)
	first.Advertise = "nfs2.ashford.example:7400"
	assert.Equal(t, first, second)

	_, err = describe(edits[:2]...)
	assert.ErrorContains(t, err, "source.catalog_copy is missing")
	_, err = describe(edits[:4]...)
	assert.ErrorContains(t, err, "btrfs and ZFS are on one")
	_, err = describe(append(edits, "nfs2.ashford", "nfs1.ashford")...)
	assert.ErrorContains(t, err, "give each its own address")
}
