package config

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sample = `[tls]
ca = "ca.crt"
cert = "source.crt"
key = "/keys/source.key"

[source]
listen = ":7400"
dir = "state"
link_rate = "10Gbit"
hold_budget = "2 TiB"

[source.btrfs]
subvolume = "/tank/data"
`

func load(t *testing.T, text string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "farsnap.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadReadsFilesAsEditorsSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean": sample, "crlf": strings.ReplaceAll(sample, "\n", "\r\n"), "bom": "\ufeff" + sample, "utf-16": utf16,
	} {
		c, err := load(t, text)
		require.NoError(t, err, name)
		assert.Equal(t, Rate(1_250_000_000), c.Source.LinkRate, name)
		assert.Equal(t, Size(2<<40), c.Source.HoldBudget, name)
		assert.Equal(t, Duration(5*time.Minute), c.Source.Interval, name)
		assert.Equal(t, filepath.Join(filepath.Dir(c.Path), "state"), c.Source.Dir, name)
		assert.Equal(t, "/keys/source.key", c.TLS.Key, name)
	}
}

func TestLoadNamesTheFault(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"link_rate", "linkrate", `farsnap.toml:9: unknown key "source.linkrate"`},
		{`"10Gbit"`, `"10G"`, `farsnap.toml:9: "10G" is not a rate`},
		{`"10Gbit"`, `"200 mb/s"`, `farsnap.toml:9: "200 mb/s" is not a rate`},
		{`= "10Gbit"`, "=\u00a0\"10Gbit\"", `farsnap.toml:9: U+00A0`},
		{`"10Gbit"`, `“10Gbit”`, `farsnap.toml:9: U+201C`},
		{`":7400"`, `" :7400"`, `is not an address`},
		{`"2 TiB"`, `"1,5 TB"`, `farsnap.toml:10: "1,5 TB" is not a size`},
		{`"2 TiB"`, `2 TiB`, `farsnap.toml:10: `},
		{`link_rate = "10Gbit"`, `interval = 300`, `source.interval is a bare number; give it a unit`},
		{`link_rate = "10Gbit"`, `interval = 300000000`, `source.interval is a bare number`},
		{`link_rate = "10Gbit"`, `interval = "300ns"`, `source.interval is only 300ns`},
		{`link_rate = "10Gbit"`, `interval = "0s"`, `source.interval can't be zero`},
		{`link_rate = "10Gbit"`, `link_rate = 10000000000`, `source.link_rate is a bare number`},
		{`link_rate = "10Gbit"`, `link_rate = "1bit"`, `under a byte a second`},
		{`link_rate = "10Gbit"`, `free_floor = 0.05`, `"0.05" is not a whole number of bytes`},
		{`link_rate = "10Gbit"`, `free_floor = "1500.5"`, `"1500.5" is not a whole number of bytes`},
		{`link_rate = "10Gbit"`, `DIR = "other"`, `source.DIR and source.dir are one key`},
		{`"2 TiB"`, `"0.5"`, `"0.5" is not a whole number of bytes`},
		{`"2 TiB"`, `0`, `source.hold_budget can't be zero`},
		{"[source]", "[destination]\ncatalogs = ['a:1']\ncopies = 0\n[source]", `destination.copies can't be zero`},
		{"[source]", "[destination]\ncatalogs = ['a:1']\nsource = 'a:2'\n[node]\nname = 'n'\ndir = 'n'\nlisten = 'a:3'\nstore.capacity = '1 MB'\n[source]", `at least 8.0 MiB`},
		{`link_rate = "10Gbit"`, `link_rate = 10`, `source.link_rate is a bare number`},
		{`":7400"`, `"7400"`, `source.listen: "7400" is not an address`},
		{`dir = "state"`, ``, `source.dir is missing`},
		{"[source.btrfs]\nsubvolume = \"/tank/data\"", ``, `[source] has 0 drivers`},
	} {
		_, err := load(t, strings.Replace(sample, c.old, c.new, 1))
		require.ErrorContains(t, err, c.want)
		assert.NotContains(t, err.Error(), "\n")
	}
}

func TestAValueOfTheWrongKindIsToldTheRightOne(t *testing.T) {
	for text, want := range map[string]string{
		"[destination]\nlook_ahead = \"yes\"":    ":2: destination.look_ahead must be true or false, without quotes",
		"[destination]\nlook_ahead = 1":          ":2: destination.look_ahead must be true or false",
		"[destination]\nlook_ahead = yes":        "a switch is true or false",
		"[destination]\nlook_ahead = True":       "a switch is true or false",
		"destination = {look_ahead = 'yes'}":     ":1: destination.look_ahead must be true or false",
		"[destination]\ncopies = \"2\"":          ":2: destination.copies must be a whole number",
		"[destination]\ncopies = 2.0":            ":2: destination.copies must be a whole number",
		"[destination]\ncatalogs = \"a:1, b:1\"": ":2: destination.catalogs must be a list of texts",
		"[destination]\ncatalogs = [7400]":       ":2: destination.catalogs must be a list of texts",
		"[source]\nlisten = 7400":                ":2: source.listen must be text",
		"[source]\ninterval = [5]":               ":2: source.interval must be a duration",
		"[source]\nbtrfs = \"/tank\"":            ":2: source.btrfs must be a section, headed [source.btrfs]",
		"[source.synthetic]\nseed = -1":          ":2: source.synthetic.seed must be a whole number from 0",
		"[[agent]]":                              ":1: agent must be a section, headed [agent]",
		"[agent.dir]":                            ":1: agent.dir must be text",
		"[agent]\nscratch = \"/scratch\"":        ":2: agent.scratch must be sections, each headed [[agent.scratch]]",
		"[[agent.scratch]]\npath = 1":            ":2: agent.scratch.path must be text",
	} {
		_, err := load(t, text+"\n")
		assert.ErrorContains(t, err, want, text)
	}
}

func TestRatesTellBitsFromBytes(t *testing.T) {
	for text, want := range map[string]Rate{
		"10Gbit": 1.25e9, "10 Gb/s": 1.25e9, "10Gbps": 1.25e9, "10 gbit/s": 1.25e9, "2.5 Gbits/s": 312.5e6,
		"200 MB/s": 200e6, "1GiB": 1 << 30, "0": 0,
	} {
		var got Rate
		require.NoError(t, got.Set(text), text)
		assert.Equal(t, want, got, text)
	}
}

func TestSaveRoundTrips(t *testing.T) {
	c, err := load(t, sample)
	require.NoError(t, err)
	require.NoError(t, c.Save(c.Path))
	again, err := Load(c.Path)
	require.NoError(t, err)
	assert.Equal(t, c, again)
}

func TestTheManualHasEveryKey(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/config.md")
	require.NoError(t, err)
	var visit func(reflect.Type)
	visit = func(section reflect.Type) {
		for field := range section.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			kind := field.Type
			if kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice {
				kind = kind.Elem()
			}
			if kind.Kind() == reflect.Struct {
				assert.True(t, bytes.Contains(manual, []byte(key+"]")), key)
				visit(kind)
			} else if key != "-" {
				assert.True(t, bytes.Contains(manual, []byte("`"+key+"`")), key)
			}
		}
	}
	visit(reflect.TypeFor[Config]())
}

func TestZeroTurnsOffWhatIsOffByDefault(t *testing.T) {
	c, err := load(t, strings.Replace(sample, `link_rate = "10Gbit"`, "link_rate = 0\nread_rate = \"0\"\nfree_floor = 0", 1))
	require.NoError(t, err)
	assert.Zero(t, c.Source.LinkRate)
}

func TestDaemonsThatShareAConfigHaveTheirOwnStatusPorts(t *testing.T) {
	c := &Config{Agent: &Agent{}, Status: &Status{Listen: ":7480"}}
	_, _, agent := c.StatusAddresses()
	assert.Equal(t, ":7480", agent)
	c.Node = &Node{}
	source, node, agent := c.StatusAddresses()
	assert.Equal(t, []string{"", ":7480", ":7481"}, []string{source, node, agent})
}

func TestDotsStartWhereTheFileReallyIs(t *testing.T) {
	site, etc := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(site+"/conf", 0o755))
	require.NoError(t, os.Symlink(site+"/conf", etc+"/farsnap"))
	path := etc + "/farsnap/farsnap.toml"
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(sample, `"state"`, `"../state"`, 1)), 0o600))
	c, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, site+"/state", c.Source.Dir)

	require.NoError(t, os.Mkdir(etc+"/state", 0o755))
	_, err = Load(path)
	assert.ErrorContains(t, err, "give the absolute path")
}
