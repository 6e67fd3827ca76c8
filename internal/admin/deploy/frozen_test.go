package deploy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/rpc/pki"
)

// The sample is what `farsnap init` writes, with one machine revoked. Under synctest
// it is always the first day of 2000, so its certificates never expire here, and are
// of no use anywhere else.
func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			synctest.Test(t, func(t *testing.T) {
				_, err := write(t, dir, chosen, false)
				require.NoError(t, err)
				d, err := Open(dir)
				require.NoError(t, err)
				defer d.Close()
				_, err = d.Revoke("node3", false)
				require.NoError(t, err)
			})
		},
		Read: func(t *testing.T, dir string) error {
			d, err := Open(dir)
			if err != nil {
				return err
			}
			synctest.Test(t, func(t *testing.T) {
				certs, err := d.List()
				require.NoError(t, err)
				require.Len(t, certs, 5)
				for _, c := range certs {
					require.Equal(t, c.Name == "node3", c.Revoked)
					require.ElementsMatch(t, RolesOf(install(t, dir, c.Name)), c.Roles)
					issued, err := d.ca.Issued(c.Name)
					require.NoError(t, err)
					require.Len(t, issued, 1)
				}
				node := install(t, dir, "node2")
				require.True(t, node.Destination.LookAhead)
				require.Equal(t, config.Size(2<<40), node.Node.Store.Capacity)
				before := identity(t, dir, "worker").Certificate()
				require.Equal(t, []pki.Role{pki.Worker}, pki.Roles(before))
				time.Sleep(time.Hour)
				_, err = d.Renew()
				require.NoError(t, err)
				require.True(t, identity(t, dir, "worker").Certificate().NotAfter.After(before.NotAfter))
			})
			return d.Close()
		},
	}.Test(t)
}
