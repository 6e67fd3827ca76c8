package pb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStoresOnOneKernelAreOneMachine(t *testing.T) {
	for stores, want := range map[string]string{ // as HOST[=MACHINE]@BOOT
		"a@1 10.0.0.1@1 b@2":     "a a b",
		"a@1 10.0.0.1=big@1 b@2": "big big b",
		"a@1 x@1 x@0 b@2":        "a a a b", // The third has been down since a reboot.
		"a@ x@ b@2":              "a x b",
		"a=x@1 a=y@1 b@2":        "x y b",
		"a@1 b@1":                "a b",
	} {
		var members []*Member
		for store := range strings.FieldsSeq(stores) {
			host, boot, _ := strings.Cut(store, "@")
			host, machine, _ := strings.Cut(host, "=")
			members = append(members, &Member{Name: store, Address: host + ":1", Machine: machine, Boot: boot})
		}
		var machines []string
		for _, p := range Places(members) {
			machines = append(machines, p.Machine)
		}
		assert.Equal(t, want, strings.Join(machines, " "), stores)
	}
}
