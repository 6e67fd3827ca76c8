package client_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/mem"
)

func TestImportingTheClientLeavesTheProgramsBufferPoolAlone(t *testing.T) {
	pool := mem.DefaultBufferPool()
	assert.Contains(t, reflect.Indirect(reflect.ValueOf(pool)).Type().PkgPath(), "google.golang.org/grpc")
	for range 100 {
		buffer := pool.Get(4096)
		assert.NotContains(t, string(*buffer), "secret")
		copy(*buffer, bytes.Repeat([]byte("secret"), 100))
		pool.Put(buffer)
	}
}
