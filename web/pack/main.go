// Command pack puts a Brotli copy beside each file of a built web app, for its site to send in the file's place:
//
//	go run ./web/pack FOLDER
//
// It takes some minutes, which is why only a release does it. It prints how much a phone then downloads.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/andybalholm/brotli"

	"tideline.example/driftwood/web/site"
)

// widestWindow, of 16 MiB, is the most that a browser takes.
const widestWindow = 24

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("name the folder that web/build wrote: go run ./web/pack FOLDER")
	}
	size, err := pack(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("the web app's download is %d bytes\n", size)
}

func pack(dir string) (download int, err error) {
	app, err := site.ReadApp(os.DirFS(dir))
	if err != nil {
		return 0, err
	}
	for name, body := range app {
		if strings.HasSuffix(name, site.Packed) {
			continue
		}
		var packed bytes.Buffer // which takes every write
		w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: widestWindow})
		w.Write(body)
		w.Close()
		if err := os.WriteFile(filepath.Join(dir, name+site.Packed), packed.Bytes(), 0o644); err != nil {
			return 0, err
		}
		download += packed.Len()
	}
	return download, nil
}
