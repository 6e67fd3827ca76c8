package kube

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"farsnap/internal/base/release"
)

const driverName = "farsnap"

// Serve answers on a socket in the kubelet's plugins_registry, until ctx ends or the kubelet refuses the driver.
func (d *Driver) Serve(ctx context.Context, socket string) error {
	if err := os.Remove(socket); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return err
	}
	serving, fail := context.WithCancelCause(ctx)
	server, p := grpc.NewServer(), plugin{fail: fail}
	defer server.Stop()
	csi.RegisterNodeServer(server, d)
	csi.RegisterIdentityServer(server, p)
	registration.RegisterRegistrationServer(server, p)
	go func() { fail(server.Serve(listener)) }()
	if <-serving.Done(); ctx.Err() != nil {
		return nil
	}
	return context.Cause(serving)
}

// plugin introduces the driver to the kubelet, so that no sidecar has to.
type plugin struct {
	csi.UnimplementedIdentityServer
	registration.UnimplementedRegistrationServer
	fail func(error)
}

func (plugin) GetInfo(context.Context, *registration.InfoRequest) (*registration.PluginInfo, error) {
	// Without an endpoint, the kubelet goes on with this socket.
	return &registration.PluginInfo{Type: registration.CSIPlugin, Name: driverName, SupportedVersions: []string{"1.0.0"}}, nil
}

func (p plugin) NotifyRegistrationStatus(_ context.Context, s *registration.RegistrationStatus) (*registration.RegistrationStatusResponse, error) {
	if !s.PluginRegistered {
		p.fail(fmt.Errorf("the kubelet refused the driver: %s", s.Error))
	}
	return &registration.RegistrationStatusResponse{}, nil
}

func (plugin) GetPluginInfo(context.Context, *csi.GetPluginInfoRequest) (*csi.GetPluginInfoResponse, error) {
	return &csi.GetPluginInfoResponse{Name: driverName, VendorVersion: release.Version()}, nil
}

func (plugin) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	return &csi.GetPluginCapabilitiesResponse{}, nil
}

func (plugin) Probe(context.Context, *csi.ProbeRequest) (*csi.ProbeResponse, error) {
	return &csi.ProbeResponse{}, nil
}
