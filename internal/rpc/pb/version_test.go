package pb

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

var record = flag.Bool("record", false, "write the protocol to testdata")

func TestTheProtocolIsAsRecorded(t *testing.T) {
	var lines outline
	protoregistry.GlobalFiles.RangeFilesByPackage("farsnap."+Protocol, func(descriptor protoreflect.FileDescriptor) bool {
		file := protodesc.ToFileDescriptorProto(descriptor)
		lines.addTypes("", file.MessageType, file.EnumType)
		for _, service := range file.Service {
			for _, m := range service.Method {
				lines.add("%s/%s %s %t %s %t", service.GetName(), m.GetName(), m.GetInputType(), m.GetClientStreaming(), m.GetOutputType(), m.GetServerStreaming())
			}
		}
		return true
	})
	require.NotEmpty(t, lines, "Protocol isn't the version of the .proto files")
	slices.Sort(lines)
	path, now := "testdata/"+Protocol+".txt", strings.Join(lines, "")
	if *record {
		require.NoError(t, os.WriteFile(path, []byte(now), 0o644))
	}
	recorded, _ := os.ReadFile(path)
	require.Equal(t, string(recorded), now, "The protocol has changed. If a release speaks %s, raise the version. "+
		"Then run: go test ./internal/rpc/pb -record", Protocol)
}

// outline has a line for each call, field and value.
type outline []string

func (o *outline) add(format string, args ...any) {
	*o = append(*o, strings.TrimSpace(strings.ReplaceAll(fmt.Sprintf(format, args...), ".farsnap."+Protocol+".", ""))+"\n")
}

func (o *outline) addTypes(scope string, messages []*descriptorpb.DescriptorProto, enums []*descriptorpb.EnumDescriptorProto) {
	for _, enum := range enums {
		for _, value := range enum.Value {
			o.add("%s%s %d %s", scope, enum.GetName(), value.GetNumber(), value.GetName())
		}
	}
	for _, message := range messages {
		for _, f := range message.Field {
			o.add("%s%s %d %s %v %v %s", scope, message.GetName(), f.GetNumber(), f.GetName(), protoreflect.Cardinality(f.GetLabel()), protoreflect.Kind(f.GetType()), f.GetTypeName())
		}
		o.addTypes(scope+message.GetName()+".", message.NestedType, message.EnumType)
	}
}
