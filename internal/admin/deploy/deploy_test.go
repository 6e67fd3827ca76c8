package deploy

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var chosen = strings.Replace(Example, "# look_ahead = true", "look_ahead = true", 1)

var withAStore = chosen + "\n[[node]]\nname = 'extra'\naddress = '10.9.9.9'\nstore = '1 TB'\n"

func describe(t *testing.T, text string) (*Plan, error) {
	path := filepath.Join(t.TempDir(), "sites.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Describe(path)
}

func write(t *testing.T, dir, text string, overwrite bool) (map[string]Change, error) {
	plan, err := describe(t, text)
	require.NoError(t, err)
	written, err := plan.Write(dir, overwrite)
	changes := map[string]Change{}
	for _, w := range written {
		if w.Change != Unchanged {
			changes[w.Name] = w.Change
		}
	}
	return changes, err
}

// install copies a machine's files elsewhere, as an operator does.
func install(t *testing.T, dir, name string) *config.Config {
	etc := t.TempDir()
	require.NoError(t, os.CopyFS(etc, os.DirFS(machineDir(dir, name))))
	cfg, err := config.Load(filepath.Join(etc, configFile))
	require.NoError(t, err)
	return cfg
}

func identity(t *testing.T, dir, name string) *wire.Identity {
	id, err := wire.LoadIdentity(install(t, dir, name).TLS)
	require.NoError(t, err)
	return id
}

func TestASecondDestinationLeavesTheFirstAlone(t *testing.T) {
	dir := t.TempDir()
	_, err := write(t, dir, chosen, false)
	require.NoError(t, err)
	second := strings.NewReplacer("kestrel", "osprey", `name = "node`, `name = "osprey`).Replace(chosen)
	_, err = write(t, dir, second, true)
	require.ErrorContains(t, err, "is a machine of another destination")

	changes, err := write(t, dir, strings.Replace(second, `name = "worker"`, `name = "borrowed"`, 1), false)
	require.NoError(t, err)
	assert.Equal(t, map[string]Change{
		"osprey1": Added, "osprey2": Added, "osprey3": Added, "borrowed": Added,
		"node1": Elsewhere, "node2": Elsewhere, "node3": Elsewhere, "worker": Elsewhere,
	}, changes)
}

func TestGrowingADeploymentKeepsWhatIsThere(t *testing.T) {
	dir := t.TempDir()
	changes, err := write(t, dir, chosen, false)
	require.NoError(t, err)
	require.Len(t, changes, 5)
	node := install(t, dir, "node2")
	assert.True(t, node.Destination.LookAhead)
	assert.Equal(t, "node2.kestrel.example:7401", node.Node.Catalog.PeerAdvertise)
	assert.Equal(t, config.Size(2<<40), node.Node.Store.Capacity)
	assert.Equal(t, node.Destination.Catalogs, install(t, dir, "worker").Destination.Catalogs)
	before := identity(t, dir, "node2").Certificate()

	grown := chosen + "[[node]]\nname = 'node4'\naddress = 'node4'\nstore = '1 TB'\n"
	changes, err = write(t, dir, grown, false)
	require.NoError(t, err)
	assert.Equal(t, map[string]Change{"node4": Added}, changes)
	oldKey := identity(t, dir, "node4").Certificate().PublicKey

	grown += "catalog = true\n"
	_, err = write(t, dir, grown, false)
	require.ErrorContains(t, err, "--overwrite")
	assert.Nil(t, install(t, dir, "node4").Node.Catalog)
	changes, err = write(t, dir, grown, true)
	require.NoError(t, err)
	assert.Len(t, changes, 5)
	promoted := identity(t, dir, "node4").Certificate()
	assert.Equal(t, []pki.Role{pki.Catalog, pki.Store}, pki.Roles(promoted))
	assert.Equal(t, oldKey, promoted.PublicKey)
	assert.True(t, before.Equal(identity(t, dir, "node2").Certificate()))

	changes, err = write(t, dir, chosen, true)
	require.NoError(t, err)
	assert.Equal(t, Dropped, changes["node4"])
	require.NoError(t, os.RemoveAll(caDir(dir)))
	_, err = write(t, dir, chosen, true)
	assert.ErrorContains(t, err, "has machines but no CA")
}

func TestAtMostFiveVoteAndTheRestAreMirrors(t *testing.T) {
	more := func(key string) string {
		text := chosen
		for _, name := range []string{"a", "b", "c", "d"} {
			text += "[[node]]\nname = '" + name + "'\naddress = '" + name + "'\n" + key + " = true\n"
		}
		return text
	}
	_, err := describe(t, more("catalog"))
	require.ErrorContains(t, err, "mirror = true")
	dir := t.TempDir()
	_, err = write(t, dir, more("mirror"), false)
	require.NoError(t, err)
	mirror := install(t, dir, "a")
	assert.True(t, mirror.Node.Catalog.Mirror)
	assert.Len(t, mirror.Destination.Catalogs, 3)
	assert.Equal(t, []pki.Role{pki.Catalog}, pki.Roles(identity(t, dir, "a").Certificate()))
}

func TestLimitsAreMetOrRefused(t *testing.T) {
	for role, room := range map[string]int{"store = '1 TB'": wire.MaxStores - 3, "mirror = true": wire.MaxMirrors} {
		text := chosen
		for i := range room + 1 {
			if i == room {
				_, err := describe(t, text)
				require.NoError(t, err)
			}
			text += fmt.Sprintf("[[node]]\nname = 'n%d'\naddress = 'n%d'\n%s\n", i, i, role)
		}
		_, err := describe(t, text)
		require.ErrorContains(t, err, "the limit is 256")
	}
	_, err := describe(t, chosen+"scratch = ["+strings.Repeat("{path='a',from='/b'},", 40_000)+"]\n")
	assert.ErrorContains(t, err, "the limit of 1 MiB")
}

func TestMachinesAndRacksReachTheConfigs(t *testing.T) {
	twoDisks := func(first, second string) string {
		return strings.Replace(chosen, "# accept_one_copy", "accept_one_copy", 1) +
			"[[node]]\nname = 'a'\naddress = 'big:1'\nstore = '1 TB'\n" + first + "\n[[node]]\nname = 'b'\naddress = 'BIG:2'\nstore = '1 TB'\n" + second
	}
	dir, both := t.TempDir(), "machine = 'm'\nrack = 'r'"
	_, err := write(t, dir, twoDisks(both, both), false)
	require.NoError(t, err)
	cfg := install(t, dir, "b")
	assert.Equal(t, []any{"m", "r", true}, []any{cfg.Node.Machine, cfg.Node.Rack, cfg.Destination.AcceptOneCopy})
	_, err = describe(t, twoDisks("machine = 'm'", ""))
	require.ErrorContains(t, err, "only one names its machine")
	_, err = describe(t, twoDisks("rack = '1'", "rack = '2'"))
	assert.ErrorContains(t, err, "not in one rack")
}

func TestRevokingReachesEveryCertificateOfAName(t *testing.T) {
	dir := t.TempDir()
	_, err := write(t, dir, chosen, false)
	require.NoError(t, err)
	d, err := Open(dir)
	require.NoError(t, err)
	first := identity(t, dir, "worker").Certificate()
	_, err = d.Renew()
	require.NoError(t, err)
	renewed := identity(t, dir, "worker").Certificate()
	assert.False(t, first.Equal(renewed))
	assert.Equal(t, first.PublicKey, renewed.PublicKey)
	_, err = d.Issue("worker")
	require.NoError(t, err)
	assert.NotEqual(t, first.PublicKey, identity(t, dir, "worker").Certificate().PublicKey)

	n, err := d.Revoke("worker", true)
	require.NoError(t, err)
	assert.Equal(t, 2, n)
	list := identity(t, dir, "node1").Revocations()
	assert.True(t, list.Has(first) && list.Has(renewed))
	assert.False(t, list.Has(identity(t, dir, "worker").Certificate()))

	_, err = d.Revoke("worker", false)
	require.NoError(t, err)
	_, err = d.Renew("worker")
	require.ErrorContains(t, err, "cert issue worker")
	_, err = d.Revoke("worker", true) // In a restored deployment, this would revoke the key in use.
	require.ErrorContains(t, err, "cert issue worker")
	_, err = d.Revoke("wroker", false)
	require.ErrorContains(t, err, `no machine "wroker"`)
	require.NoError(t, d.Close())
	changes, err := write(t, dir, chosen, false)
	require.NoError(t, err)
	assert.Equal(t, map[string]Change{"worker": Revoked}, changes)
	_, err = wire.LoadIdentity(install(t, dir, "worker").TLS)
	assert.ErrorIs(t, err, wire.ErrRevoked)
}

func TestARestoredDeploymentCantCertifyARevokedKeyAgain(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	_, err := write(t, dir, chosen, false)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	d, err := Open(dir)
	require.NoError(t, err)
	defer d.Close()
	_, err = d.Revoke("worker", false)
	require.NoError(t, err)
	kept := identity(t, dir, "node1").Revocations()

	restored, err := Open(backup)
	require.NoError(t, err)
	defer restored.Close()
	later := func(certs []Certificate, err error) *x509.Certificate {
		require.NoError(t, err)
		certs[0].cert.NotBefore = certs[0].cert.NotBefore.Add(time.Hour)
		return certs[0].cert
	}
	renewed := later(restored.Renew("worker"))
	assert.True(t, kept.Has(renewed))
	assert.False(t, kept.Has(later(restored.Issue("worker"))), "a new key is valid")
}

func TestFaultyDescriptionsAreExplained(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"\nlook_ahead = true", "", ErrNoChoice.Error()},
		{`"node2"`, `"node1"`, `"node1" can't name a machine`},
		{`"node2"`, `"../x"`, `"../x" can't name a machine`},
		{"node2.kestrel.example", "node1.kestrel.example:7401", "both use node1.kestrel.example:7401"},
		{"node2.kestrel.example", "node2.kestrel.example ", "is not an address"},
		{`address = "nfs1`, `# "`, "source.address is missing"},
		{"catalog = true", "", "needs a [[node]] with catalog"},
		{"node2.kestrel", strings.Repeat("n", 600), "over the limit of 253"},
		{`# rack = "a7`, `rack = "` + strings.Repeat("r", 65), "node.rack"},
		{"/tank/data", "data", "is a relative path"},
		{`"2 TiB"`, "2", "give it a unit"},
		{"subvolume", "subvol", `sites.toml:11: unknown key`},
	} {
		_, err := describe(t, strings.ReplaceAll(chosen, c.old, c.new))
		assert.ErrorContains(t, err, c.want)
	}
}

func TestANewKeyHasOnlyTheDescribedRoles(t *testing.T) {
	dir := t.TempDir()
	_, err := write(t, dir, withAStore+"catalog = true\n", false)
	require.NoError(t, err)
	d, err := Open(dir)
	require.NoError(t, err)
	_, err = d.Revoke("extra", false)
	require.NoError(t, errors.Join(err, d.Close()))
	_, err = write(t, dir, withAStore, true)
	require.NoError(t, err)
	d, err = Open(dir)
	require.NoError(t, err)
	defer d.Close()
	issued, err := d.Issue("extra")
	require.NoError(t, err)
	require.Equal(t, []pki.Role{pki.Store}, issued[0].Roles)
}

func TestADroppedRoleRevokesTheCertificatesThatHadIt(t *testing.T) {
	dir := t.TempDir()
	_, err := write(t, dir, withAStore+"catalog = true\n", false)
	require.NoError(t, err)
	earlier := identity(t, dir, "extra").Certificate()
	changes, err := write(t, dir, withAStore, true)
	require.NoError(t, err)
	assert.Equal(t, Changed, changes["source"], "every machine needs the list")
	assert.True(t, identity(t, dir, "extra").Revocations().Has(earlier))
}

func TestANodeThatIsNoLongerAWorkerKeepsItsCertificateInUse(t *testing.T) {
	dir := t.TempDir()
	_, err := write(t, dir, withAStore+"worker = true\n", false)
	require.NoError(t, err)
	earlier := identity(t, dir, "extra").Certificate()
	_, err = write(t, dir, withAStore, true)
	require.NoError(t, err)
	assert.False(t, identity(t, dir, "extra").Revocations().Has(earlier))
	assert.False(t, pki.HasRole(identity(t, dir, "extra").Certificate(), pki.Worker))
}
