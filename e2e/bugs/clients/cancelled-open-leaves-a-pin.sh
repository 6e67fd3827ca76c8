#!/bin/bash
# With one catalog node of three frozen, a program's calls to client.Open are cancelled midway. Some leave a pin without a name, which stays
# with its hold for a day, though the program runs on. It takes a race, so the program tries many times. Breaks PIN2, PIN17.
. "$(dirname "$0")/../lib.sh"
mkdir "$W/reader"
cat >"$W/reader/main.go" <<'END'
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"farsnap/client"
)

func main() {
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for end := time.Now().Add(30 * time.Second); time.Now().Before(end); {
				ctx, cancel := context.WithCancel(context.Background())
				if os.Getenv("CONTROL") == "" {
					time.AfterFunc(rand.N(40*time.Millisecond), cancel)
				}
				if fsys, err := client.Open(ctx, os.Args[1], client.Options{}); err == nil {
					fsys.Close()
				}
				cancel()
			}
		})
	}
	all.Wait()
	fmt.Println("done")
	time.Sleep(time.Hour)
}
END
must go -C "$W/reader" mod init example.com/reader 2>/dev/null
must go -C "$W/reader" mod edit -require=farsnap@v0.0.0 "-replace=farsnap=$PWD"
cp go.sum "$W/reader/" && must go -C "$W/reader" build -mod=mod -o reader .

up --source synthetic:1000 --workers 1
lab pause catalog-0
background "$W/reader/reader" "$LAB/worker-0.toml" >"$W/said" 2>/dev/null
within 120 grep -q "done" "$W/said" || broken "the program didn't finish"
lab resume catalog-0
count() { on worker-0 pins --json | jq length; }
none() { [ "$(count)" = 0 ]; }
within 30 none || bug "$(count) pins are left, 30 s after every Open has failed or been closed"
held "no pin is left"
