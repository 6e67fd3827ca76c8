package kube

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/dynamic/fake"
	kubetest "k8s.io/client-go/testing"

	"farsnap/internal/rpc/pb"
)

func clusterOf(t *testing.T, manifests ...string) *Cluster {
	var objects []runtime.Object
	for _, text := range manifests {
		o := &unstructured.Unstructured{}
		require.NoError(t, yaml.Unmarshal([]byte(text), o))
		objects = append(objects, o)
	}
	lists := map[schema.GroupVersionResource]string{pods: "PodList", jobs: "JobList"}
	return &Cluster{id: "here", api: fake.NewSimpleDynamicClientWithCustomListKinds(runtime.NewScheme(), lists, objects...)}
}

func podOf(name, job, spec string) string {
	return fmt.Sprintf(`{apiVersion: v1, kind: Pod, spec: {%s}, metadata: {namespace: ns, name: %s, uid: %[2]s,
		ownerReferences: [{apiVersion: batch/v1, kind: Job, uid: %s, controller: true}]}}`, spec, name, job)
}

func jobOf(name, rest string) string {
	return fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {namespace: ns, name: %s, uid: %[1]s}, %s}`, name, rest)
}

// destination notes what is done to its pins.
type destination struct {
	pb.ControlClient
	pins           []*pb.Pin
	renewed, ended []string
}

func destinationOf(names ...string) *destination {
	d := &destination{}
	for _, name := range names {
		d.pins = append(d.pins, &pb.Pin{Id: name, Name: name})
	}
	return d
}

func (d *destination) Pins(context.Context, *pb.PinsRequest, ...grpc.CallOption) (*pb.PinsReply, error) {
	return &pb.PinsReply{Pins: d.pins}, nil
}

func (d *destination) Renew(_ context.Context, r *pb.RenewRequest, _ ...grpc.CallOption) (*pb.RenewReply, error) {
	for _, pin := range r.Pins {
		d.renewed = append(d.renewed, pin.Id)
	}
	return &pb.RenewReply{}, nil
}

func (d *destination) Unpin(_ context.Context, r *pb.UnpinRequest, _ ...grpc.CallOption) (*pb.UnpinReply, error) {
	d.ended = append(d.ended, r.Ids...)
	return &pb.UnpinReply{}, nil
}

func TestASweepEndsOnlyThePinsOfJobsThatAreOver(t *testing.T) {
	c := clusterOf(t,
		jobOf("waits", `spec: {template: {spec: {volumes: [{csi: {driver: farsnap, volumeAttributes: {pin: wanted}}}]}}}`),
		jobOf("paused", `status: {conditions: [{type: Suspended, status: "True"}, {type: Failed, status: "False"}]}`),
		jobOf("done", `status: {conditions: [{type: Complete, status: "True"}]}`),
		jobOf("failed", `status: {conditions: [{type: Failed, status: "True"}]}`),
		podOf("p", "stopping", ""))
	const own = "k8s-job/here/ns/"
	d := destinationOf(own+"paused", own+"done", own+"failed", own+"deleted", own+"stopping", "k8s/ns/wanted", "k8s/ns/idle", "k8s-job/there/ns/j", "ns/mine")
	d.pins = append(d.pins, &pb.Pin{Id: "ada's", Name: own + "done", Owner: &pb.Owner{Uid: 1000}})
	require.NoError(t, c.sweep(t.Context(), d))
	assert.ElementsMatch(t, []string{own + "paused", "k8s/ns/wanted"}, d.renewed)
	assert.ElementsMatch(t, []string{own + "done", own + "failed", own + "deleted"}, d.ended)
}

func TestASweepInDoubtEndsNothing(t *testing.T) {
	for _, resource := range []string{"jobs", "pods"} {
		c, d, outage := clusterOf(t), destinationOf("k8s-job/here/ns/j"), errors.New("no answer")
		c.api.(*fake.FakeDynamicClient).PrependReactor("list", resource, func(kubetest.Action) (bool, runtime.Object, error) { return true, nil, outage })
		assert.ErrorIs(t, c.sweep(t.Context(), d), outage)
		assert.Empty(t, d.ended)
	}
}
