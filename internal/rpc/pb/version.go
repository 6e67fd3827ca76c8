package pb

import (
	"strings"

	"google.golang.org/grpc"
)

// Protocol is the version in the name of every call. A server drops the fields that it doesn't
// know, so it must never take a call of a later version. TestTheProtocolIsAsRecorded guards this one.
const Protocol = "v4"

// A job outlasts an upgrade, with its `run`, its Go client and for a while its agent. So workers
// are also served under the names of the version before. Daemons never are.
const current, earlier = "farsnap." + Protocol + ".", "farsnap.v3."

// EarlierName returns the name that a service or a method had in the version before.
func EarlierName(name string) string { return strings.Replace(name, current, earlier, 1) }

// CurrentName undoes EarlierName.
func CurrentName(name string) string { return strings.Replace(name, earlier, current, 1) }

// BothVersions registers each service under its earlier name too.
type BothVersions struct{ grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (b BothVersions) RegisterService(service *grpc.ServiceDesc, impl any) {
	b.ServiceRegistrar.RegisterService(service, impl)
	before := *service
	if before.ServiceName = EarlierName(service.ServiceName); before.ServiceName != service.ServiceName {
		b.ServiceRegistrar.RegisterService(&before, impl)
	}
}
