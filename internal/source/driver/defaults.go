package driver

import (
	"context"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Defaults has the methods of Driver for a file system that has no use for them.
type Defaults struct{}

// UseCatalog implements Driver.
func (Defaults) UseCatalog(func(uuid.UUID) (Listing, error)) {}

// UseGuard implements Driver.
func (Defaults) UseGuard(func() Age) {}

// Home implements Driver.
func (Defaults) Home() string { return "" }

// Steps implements Driver.
func (Defaults) Steps() int64 { return 0 }

// Gaps implements Driver.
func (Defaults) Gaps(context.Context, uuid.UUID) (Gaps, error) { return Gaps{}, nil }

// MountPoints implements Driver.
func (Defaults) MountPoints() ([]string, error) { return nil, nil }

// InoAt implements Driver.
func (Defaults) InoAt(uuid.UUID, string) (tree.Ino, error) { return 0, nil }

// Ways implements Driver.
func (Defaults) Ways(context.Context, uuid.UUID) (tree.Ways, error) { return nil, nil }

// Cramped implements Driver.
func (Defaults) Cramped() bool { return false }

// LostShelter implements Driver.
func (Defaults) LostShelter(context.Context) (lost, exposed bool) { return false, false }

// Problems implements Driver.
func (Defaults) Problems() []Problem { return nil }
