package driver

import (
	"context"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Rechecker is a CatalogUser whose earlier releases could leave wrong attributes in the catalog.
type Rechecker interface {
	// Recheck is Changes, and also compares the listing with the file system for each inode number from first to last.
	Recheck(ctx context.Context, older, newer uuid.UUID, first, last tree.Ino, emit Emit) error
}
