// Command build writes the web app into a folder, for the root to sign: go run ./web/build FOLDER
package main

import (
	"context"
	"log"
	"os"

	"tideline.example/driftwood/web"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("name the folder to write: go run ./web/build FOLDER")
	}
	if err := web.Build(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
