package zfs

import (
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
)

// The tags are described in docs/internals/formats/drivers.md.
const (
	tagPrefix = "farsnap"
	// pathPerTag is what ZFS's limit of 255 bytes on a tag leaves for the path, once that is escaped.
	pathPerTag = 150
)

// tag is what one ZFS hold says. A member has several if its path is long.
type tag struct {
	version     int
	id          uuid.UUID
	count       int
	number, txg uint64
	origin      origin
	role        role
	features    string
	part, parts int
	path        string // a part of it, escaped
}

func (t tag) format(owner string) string {
	start := fmt.Sprintf("%s:%s:v%d:%x:%d:%d", tagPrefix, owner, t.version, t.id[:], t.count, t.number)
	if t.version == 1 {
		return fmt.Sprintf("%s:%c%c:%s", start, t.origin, t.role, t.path)
	}
	return fmt.Sprintf("%s:%d:%c%c%s:%d/%d:%s", start, t.txg, t.origin, t.role, t.features, t.part, t.parts, t.path)
}

// tagsFor returns the tags of a new hold's member.
func tagsFor(owner string, h *hold, m *member) (tags []string) {
	parts := slices.Collect(slices.Chunk([]byte((&url.URL{Path: "/" + m.path}).EscapedPath()), pathPerTag))
	for i, part := range parts {
		tags = append(tags, tag{2, h.id, h.count, m.number, h.txg, h.origin, m.role, m.features, i + 1, len(parts), string(part)}.format(owner))
	}
	return tags
}

// parseTag reports false for another's tag.
func parseTag(owner, text string) (t tag, ours bool, err error) {
	f := strings.Split(text, ":")
	if len(f) < 3 || f[0] != tagPrefix || f[1] != owner {
		return t, false, nil
	}
	// Writing the tag again shows any error in its numbers.
	flags := ""
	switch {
	case f[2] == "v1" && len(f) >= 8:
		t, flags = tag{version: 1, part: 1, parts: 1, path: strings.Join(f[7:], ":")}, f[6]
	case f[2] == "v2" && len(f) >= 10:
		t, flags = tag{version: 2, path: strings.Join(f[9:], ":")}, f[7]
		t.txg, _ = strconv.ParseUint(f[6], 10, 64)
		_, _ = fmt.Sscanf(f[8], "%d/%d", &t.part, &t.parts)
	}
	if len(flags) >= 2 {
		id, _ := hex.DecodeString(f[3])
		copy(t.id[:], id)
		t.count, _ = strconv.Atoi(f[4])
		t.number, _ = strconv.ParseUint(f[5], 10, numberBits)
		t.origin, t.role, t.features = origin(flags[0]), role(flags[1]), flags[2:]
		if slices.Contains([]origin{made, taken, followed}, t.origin) && slices.Contains([]role{readable, unreadable, closed}, t.role) && t.format(owner) == text {
			return t, true, nil
		}
	}
	return t, true, fmt.Errorf("this release can't read the hold tag %q; run the release that wrote it", text)
}

// memberOf puts a member's tags together. It returns nil unless all are there.
func memberOf(owner string, tags []tag) *member {
	slices.SortFunc(tags, func(a, b tag) int { return a.part - b.part })
	m, escaped := &member{number: tags[0].number, role: tags[0].role, features: tags[0].features}, ""
	for _, t := range tags {
		m.tags, escaped = append(m.tags, t.format(owner)), escaped+t.path
	}
	path, err := url.PathUnescape(strings.TrimPrefix(escaped, "/"))
	if m.path = path; err != nil || len(tags) != tags[0].parts {
		return nil
	}
	return m
}
