package lab

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// RackOf returns the number of a node's rack. The catalog nodes and the stores are each dealt out in turn.
func RackOf(name string, racks int) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(name, KindOf(name)+"-"))
	return number % racks
}

// RackName returns a node's node.rack, which is empty without racks.
func RackName(name string, racks int) string {
	if racks == 0 {
		return ""
	}
	return fmt.Sprint("rack-", RackOf(name, racks))
}

// InRack returns the nodes of one rack, in a site of that size.
func InRack(rack, racks, catalogs, stores int) []string {
	all := append(numbered("store", stores), numbered("catalog", catalogs)...)
	return slices.DeleteFunc(all, func(name string) bool { return RackOf(name, racks) != rack })
}
