#!/bin/bash
# A program closes its Go client while the catalog node restarts. Close gives up after 3 s and returns nil. The pin has no name, and
# stays with its hold for a day, though the program runs on and the node is back. Breaks CLIENT3, PIN17.
. "$(dirname "$0")/../lib.sh"
mkdir "$W/reader"
cat >"$W/reader/main.go" <<'END'
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"farsnap/client"
)

func main() {
	fsys, err := client.Open(context.Background(), os.Args[1], client.Options{})
	if err != nil {
		panic(err)
	}
	fmt.Println("opened")
	for _, err := os.Stat(os.Args[2]); err != nil; _, err = os.Stat(os.Args[2]) {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println("closed:", fsys.Close())
	time.Sleep(time.Hour)
}
END
must go -C "$W/reader" mod init example.com/reader 2>/dev/null
must go -C "$W/reader" mod edit -require=farsnap@v0.0.0 "-replace=farsnap=$PWD"
cp go.sum "$W/reader/" && must go -C "$W/reader" build -mod=mod -o reader .

up --source synthetic:1000 --catalogs 1 --stores 1 --workers 1 --rtt 1ms
background "$W/reader/reader" "$LAB/worker-0.toml" "$W/close" >"$W/said" 2>/dev/null
must within 60 grep -q opened "$W/said"
control || lab kill catalog-0
touch "$W/close" && sleep 5
control || must lab start catalog-0
must within 60 grep -q closed "$W/said"
grep -q 'closed: <nil>' "$W/said" || held "Close reports it: $(tail -n 1 "$W/said")"
no_pins() { [ "$(on worker-0 pins --json | jq length)" = 0 ]; }
within 45 no_pins || bug "Close returned nil, and 45 s after the node is back its pin still lives"
held "the pin has ended"
