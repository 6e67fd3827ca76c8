package view

import (
	"context"

	"farsnap/internal/model/tree"
)

// readSparse is ReadAt for a file with holes. It must not ask for their blocks, which
// evacuation leaves out.
func (v *View) readSparse(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	p = p[:max(min(int64(len(p)), file.Size-offset), 0)]
	clear(p)
	for data := range file.Holes.Data(tree.Range{Start: offset, End: offset + int64(len(p))}) {
		if _, err := v.readData(ctx, file, p[data.Start-offset:data.End-offset:data.End-offset], data.Start); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
