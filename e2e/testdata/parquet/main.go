// Command parquet writes a Parquet file, or sums two of its columns. It is a module
// of its own, so that farsnap doesn't depend on the library.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/parquet-go/parquet-go"
)

type row struct{ A, B, C, D, E, F int64 }

func main() {
	if os.Args[1] == "write" {
		rows := make([]row, 300_000)
		for i := range rows {
			rows[i] = row{A: int64(i), B: rand.Int64(), E: rand.Int64()}
		}
		if err := parquet.WriteFile(os.Args[2], rows, parquet.MaxRowsPerRowGroup(50_000)); err != nil {
			log.Fatal(err)
		}
		return
	}
	rows, err := parquet.ReadFile[struct{ B, E int64 }](os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	var b, e int64
	for _, r := range rows {
		b, e = b+r.B, e+r.E
	}
	fmt.Println(len(rows), b, e)
}
