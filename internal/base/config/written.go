package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// zeroMeansUnset are the keys whose default is something, so that a zero would turn into it.
var zeroMeansUnset = []string{"interval", "hold_budget", "copies", "max_pins", "pin_lifetime", "max_pin_lifetime", "cache_size", "writable_limit", "catalog_cache", "store_cache", "reclaim_interval",
	"fresh_interval", "inputs_percent", "pool_after", "agent.disk.capacity", "worker.disk.capacity"}

// checkWritten refuses what decodes without an error, but not as its writer meant: a bare number
// that would be taken for bytes a second or nanoseconds, a zero, and a key in two spellings.
func checkWritten(section reflect.Type, prefix string, written map[string]any) error {
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(written)) {
		name, lower := prefix+key, strings.ToLower(key)
		if other, twice := spellings[lower]; twice {
			return fmt.Errorf("%s and %s are one key; remove one", other, name)
		}
		spellings[lower] = name
		field, found := fieldOf(section, key)
		if !found {
			continue
		}
		values, isList := written[key].([]any)
		if !isList {
			values = []any{written[key]}
		}
		for _, value := range values {
			if inner, ok := value.(map[string]any); ok {
				if err := checkWritten(field, name+".", inner); err != nil {
					return err
				}
				continue
			}
			_, bare := value.(int64)
			switch zero := isZero(field, value); {
			case zero && (slices.Contains(zeroMeansUnset, lower) || slices.Contains(zeroMeansUnset, strings.ToLower(name))):
				return fmt.Errorf("%s can't be zero; leave it out for the default", name)
			case bare && !zero && field == reflect.TypeFor[Rate]():
				return fmt.Errorf(`%s is a bare number; give it a unit, as in "10Gbit"`, name)
			case bare && !zero && field == reflect.TypeFor[Duration]():
				return fmt.Errorf(`%s is a bare number; give it a unit, as in "5m"`, name)
			}
		}
	}
	return nil
}

func isZero(field reflect.Type, value any) bool {
	parsed := reflect.New(field)
	if unit, ok := parsed.Interface().(interface{ Set(string) error }); ok && unit.Set(fmt.Sprint(value)) == nil {
		return parsed.Elem().IsZero()
	}
	return value == int64(0)
}
