package lab

import (
	"os"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/reign"
)

const maxReaders = 31

func (c *Cluster) sources() []string {
	return append([]string{Source}, numbered(Reader, c.Options.Readers)...)
}

func roleOf(name string) pki.Role {
	if KindOf(name) == Reader {
		return pki.Source
	}
	return pki.Role(KindOf(name))
}

// readerAddresses returns a reader's addresses through the link and without it. Their ports follow the mirrors'.
func (c *Cluster) readerAddresses(n int) (far, near string) {
	o := c.Options
	port := storePorts + o.Stores + max(o.Workers, 1) + o.Mirrors + 2*n
	return c.address(port), c.address(port + 1)
}

func (c *Cluster) addReaders(configs map[string]*config.Config) {
	first := configs[Source].Source
	for n, name := range numbered(Reader, c.Options.Readers) {
		first.Advertise, first.PeerAdvertise = c.address(linkPort), first.Listen
		reader := *first
		reader.Advertise, reader.PeerAdvertise = c.readerAddresses(n)
		reader.Listen, reader.Dir = reader.PeerAdvertise, c.Data(name)
		configs[name] = &config.Config{Source: &reader}
	}
}

// FoundReign does what `farsnap handover --first` would at the first machine, in a lab that has yet to start.
func (c *Cluster) FoundReign() error {
	if c.Options.Readers == 0 {
		return nil
	}
	cfg, err := config.Load(c.SourceConfig())
	if err != nil {
		return err
	}
	deployment, err := driver.DeploymentOf(cfg.TLS)
	if err != nil {
		return err
	}
	place := reign.PlaceBeside(driver.ChosenFolder(cfg.Source, deployment))
	if err := os.RemoveAll(string(place)); err != nil {
		return err
	}
	_, err = place.Found(0, &pb.SourceMachine{Address: cfg.Source.Advertise, PeerAddress: cfg.Source.PeerAdvertise})
	return err
}
