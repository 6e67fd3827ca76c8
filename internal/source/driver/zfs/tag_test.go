package zfs

import (
	_ "embed"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
)

const frozenOwner = "0123abcd"

func readMember(t *testing.T, texts ...string) (tag, *member) {
	var tags []tag
	for _, text := range texts {
		parsed, ours, err := parseTag(frozenOwner, text)
		require.NoError(t, err)
		require.True(t, ours)
		tags = append(tags, parsed)
	}
	return tags[0], memberOf(frozenOwner, tags)
}

// The tags are all that the pool has of a hold, so these must read the same for good.
func TestFrozenTag(t *testing.T) {
	const text = "farsnap:0123abcd:v1:01a2b3c4d5e67f00800102030405060a:3:7:mu:/a%20b/%FF:c"
	parsed, m := readMember(t, text)
	require.Equal(t, "01a2b3c4-d5e6-7f00-8001-02030405060a", parsed.id.String())
	require.Equal(t, time.UnixMilli(0x01a2b3c4d5e6).UTC(), (&hold{id: parsed.id}).time())
	require.True(t, parsed.origin == made && parsed.count == 3)
	require.Equal(t, &member{tags: []string{text}, number: 7, path: "a b/\xff:c", role: unreadable}, m)

	texts := []string{
		"farsnap:0123abcd:v2:01a2b3c4d5e67f00800102030405060a:3:7:9001:trx-:1/2:/a%20b/%F",
		"farsnap:0123abcd:v2:01a2b3c4d5e67f00800102030405060a:3:7:9001:trx-:2/2:F:c",
	}
	parsed, m = readMember(t, texts[1], texts[0])
	require.True(t, parsed.origin == taken && parsed.count == 3 && parsed.txg == 9001)
	require.Equal(t, &member{tags: texts, number: 7, path: "a b/\xff:c", role: readable, features: "x-"}, m)
	_, m = readMember(t, texts[0])
	require.Nil(t, m)

	for _, other := range []string{"zrepl_STEP_J_a", "farsnap", strings.Replace(text, "0123", "9999", 1)} {
		_, ours, err := parseTag(frozenOwner, other)
		require.True(t, !ours && err == nil, other)
	}
	for _, unknown := range []string{strings.Replace(text, "v1", "v2", 1), strings.Replace(texts[0], "v2", "v3", 1)} {
		_, _, err := parseTag(frozenOwner, unknown)
		require.ErrorContains(t, err, "run the release that wrote it")
	}
}

func TestTheLongestPathFitsItsTags(t *testing.T) {
	const mostForZFS, longestName = 255, 1023
	m := &member{number: 1<<numberBits - 1, path: strings.Repeat("\xff", maxPath+longestName), role: readable, features: "xa"}
	m.tags = tagsFor(frozenOwner, &hold{count: 1 << numberBits, txg: math.MaxUint64, origin: made}, m)
	for _, text := range m.tags {
		require.LessOrEqual(t, len(text), mostForZFS)
	}
	_, read := readMember(t, m.tags...)
	require.Equal(t, m, read)
}

// It is embedded because the emulated machine has no testdata.
//
//go:embed testdata/frozen/zfs.json
var frozenOwnerFile []byte

func TestFrozenProperties(t *testing.T) {
	require.Equal(t, []string{"farsnap:owner", "farsnap:deployment", "farsnap:destinations", "farsnap:made-by", ".farsnap-0123abcd"},
		[]string{ownerProperty, deploymentProperty, destinationsProperty, madeByProperty, (&Driver{owner: frozenOwner}).shelterName()})
}

func TestFrozenOwner(t *testing.T) {
	var state ownerState
	name := t.TempDir() + "/" + ownerFile
	require.NoError(t, os.WriteFile(name, frozenOwnerFile, 0o600))
	require.NoError(t, durable.Load(name, ownerFormat, &state))
	require.Equal(t, ownerState{frozenOwner}, state)
}
