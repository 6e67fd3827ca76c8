package pb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestFilesLeaveBareNamesToOtherPrograms(t *testing.T) {
	files := 0
	protoregistry.GlobalFiles.RangeFilesByPackage("farsnap.v4", func(file protoreflect.FileDescriptor) bool {
		files++
		assert.True(t, strings.HasPrefix(file.Path(), "farsnap/v4/"), file.Path())
		return true
	})
	assert.NotZero(t, files)
}
