package config

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
)

// wrongType matches the library's errors that name a Go type. It exports no type for them.
var wrongType = regexp.MustCompile(`^cannot (decode TOML|store)|cannot be stored in`)

var lastKey = regexp.MustCompile(`(\w+)\s*=[^=]*$`)

// fullKey adds the key within an inline table, which the library leaves out.
func fullKey(key []string, beforeValue string) []string {
	if match := lastKey.FindStringSubmatch(beforeValue); match != nil && len(key) > 0 && key[len(key)-1] != match[1] {
		return append(key, match[1])
	}
	return key
}

// expected says how to write the value of a key of a struct.
func expected(t reflect.Type, key []string) string {
	for i, name := range key {
		field, found := fieldOf(t, name)
		if !found { // The key is inside of something that isn't a section.
			key = key[:i]
			break
		}
		t = field
	}
	name := strings.Join(key, ".")
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	var form string
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[Size]():
		form = `a size, like "500 GB"`
	case t == reflect.TypeFor[Rate]():
		form = `a rate, like "10Gbit"`
	case t == reflect.TypeFor[Duration]():
		form = `a duration, like "5m"`
	case kind == reflect.Bool:
		form = "true or false, without quotes"
	case kind == reflect.String:
		form = "text, in double quotes"
	case kind == reflect.Struct:
		form = fmt.Sprintf("a section, headed [%s]", name)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Struct:
		form = fmt.Sprintf("sections, each headed [[%s]]", name)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.String:
		form = `a list of texts, like ["a", "b"]`
	case kind == reflect.Slice:
		form = "a list of whole numbers, like [1, 2]"
	case kind == reflect.Uint64:
		form = "a whole number from 0, without quotes"
	default:
		form = "a whole number, without quotes"
	}
	return name + " must be " + form
}

// fieldOf ignores case, as the library does.
func fieldOf(t reflect.Type, name string) (_ reflect.Type, found bool) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil, false
	}
	for _, field := range reflect.VisibleFields(t) {
		if tag, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.EqualFold(tag, name) {
			return field.Type, true
		}
	}
	return nil, false
}
