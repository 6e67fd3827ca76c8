// Package e2e tests farsnap as users meet it: the built program, real processes,
// a btrfs source and kernel mounts.
package e2e
