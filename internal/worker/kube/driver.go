package kube

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

// mountTimeout is shorter than the kubelet's two minutes, after which a pod would be told no cause. The kubelet then asks again.
const mountTimeout = time.Minute

// Driver is CSI's node service.
type Driver struct {
	csi.UnimplementedNodeServer
	Cluster *Cluster
	Config  *config.Config // says where the agent is
	Node    string
	Policy  fs.FS // see checkAllowed

	busy sync.Map // the targets that a call is working on
}

// NodeGetInfo names the node.
func (d *Driver) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: d.Node}, nil
}

// NodeGetCapabilities claims none of the optional calls.
func (*Driver) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return &csi.NodeGetCapabilitiesResponse{}, nil
}

// NodePublishVolume mounts a pod's view, unless it has it already.
func (d *Driver) NodePublishVolume(ctx context.Context, r *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	if r.VolumeCapability.GetMount() == nil {
		return nil, status.Error(codes.InvalidArgument, "the volume's capability must be that of a file system")
	}
	return &csi.NodePublishVolumeResponse{}, d.atTarget(r.VolumeId, r.TargetPath, func(t target, top cover) error {
		if top == coverView {
			return nil
		}
		request, err := d.requestFor(ctx, r.VolumeContext)
		if err != nil {
			return err
		}
		if top == coverBackstop {
			return d.mount(ctx, t, request)
		}
		if err = t.create(); err == nil {
			err = d.mount(ctx, t, request)
		}
		if err != nil {
			_ = t.remove() // What stays is left for the next call.
		}
		return err
	})
}

func (d *Driver) mount(ctx context.Context, t target, request *pb.ViewRequest) error {
	request.Path = []byte(t.path)
	// Not a deadline, which the agent could report before it has passed here.
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(mountTimeout, giveUp).Stop()
	pin, err := agent.Mount(waiting, d.Config, request)
	if err != nil && waiting.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("still waiting for the destination: %s", agent.WhyWaiting(ctx, d.Config))
	} else if err != nil {
		return forPod(err, request)
	}
	slog.Info("mounted a volume", "target", t.name, "pin", pin.Name, "snapshot", pin.Snapshot.GetNumber())
	return nil
}

// requestFor decides which view a volume gets.
func (d *Driver) requestFor(ctx context.Context, attributes map[string]string) (*pb.ViewRequest, error) {
	v, err := parseVolume(attributes)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := v.checkAllowed(d.Policy); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	// An empty subtree would join a pin of any.
	request := &pb.ViewRequest{Subtree: []byte(cmp.Or(v.subtrees, "/")), LookAhead: v.lookAhead, ReadTimeoutNanos: int64(v.readTimeout), Disarm: true}
	if v.pin != "" {
		request.Pin = namedPin(v.namespace, v.pin)
		return request, nil
	}
	p, err := d.Cluster.pod(ctx, v.namespace, v.pod, v.podUID)
	if err != nil {
		return nil, fmt.Errorf("can't tell which Job the pod is of: %w", err)
	}
	if unnamed := slices.DeleteFunc(p.pins(), func(name string) bool { return name != "" }); len(unnamed) > 1 {
		return nil, status.Error(codes.InvalidArgument,
			"several volumes without a pin could show different snapshots; give one volume all the subtrees, each on a line, and mount them with subPath")
	}
	if uid := p.jobUID(); uid != "" {
		request.Pin = d.Cluster.jobPin(v.namespace, uid)
	}
	return request, nil
}

// NodeUnpublishVolume takes a view away. A Job's pin stays for its other pods.
func (d *Driver) NodeUnpublishVolume(ctx context.Context, r *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	return &csi.NodeUnpublishVolumeResponse{}, d.atTarget(r.VolumeId, r.TargetPath, func(t target, top cover) error {
		if top == coverView {
			if err := agent.Unmount(ctx, d.Config, t.path); err != nil {
				return err
			}
		}
		return t.remove()
	})
}

// atTarget calls work for one call on a target at a time. An error
// without a code becomes Unavailable, after which the kubelet doesn't assume that nothing is mounted.
func (d *Driver) atTarget(volumeID, name string, work func(target, cover) error) (err error) {
	if volumeID == "" || !filepath.IsAbs(name) {
		return status.Error(codes.InvalidArgument, "a volume's id and an absolute target path are needed")
	}
	if _, taken := d.busy.LoadOrStore(name, nil); taken {
		return status.Error(codes.Aborted, "an earlier call for this volume is still at work")
	}
	defer d.busy.Delete(name)
	defer func() {
		if _, coded := status.FromError(err); !coded {
			err = status.Error(codes.Unavailable, err.Error())
		}
	}()
	t, err := targetAt(name)
	if err != nil {
		return err
	}
	top, err := t.cover()
	if err != nil {
		return err
	}
	return work(t, top)
}
