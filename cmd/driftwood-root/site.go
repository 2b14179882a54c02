package main

import (
	"fmt"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/web/site"
)

// packagedApp is where the Debian package puts the web app's files, which is /usr/share/driftwood/web once it is installed.
func packagedApp() string {
	program, _ := os.Executable()
	return filepath.Join(filepath.Dir(program), "..", "share", "driftwood", "web")
}

type siteCommand struct {
	folder
	Out    string `required:"" placeholder:"DIR" help:"The folder for the web server: a new one, or one that this command has written."`
	App    string `default:"${app}" placeholder:"DIR" help:"The app's files: a release's folder web, or what 'go run ./web/build' wrote (default: ${default})."`
	Number uint64 `placeholder:"N" help:"The release's number, if it must be higher than this signer thinks, as after a restore."`
	consent
	keyfile.Flags
}

func (*siteCommand) Help() string {
	return "The newest roster must name the site. Whoever holds the site can take a web device over.\n\n" +
		cli.Example("driftwood-root site --dir root --out site")
}

func (c *siteCommand) Run() error {
	if err := signer.CheckNotOwn(c.Out, c.Dir); err != nil {
		return err
	}
	if err := site.CheckFolder(c.Out); err != nil {
		return err
	}
	app, err := site.ReadApp(os.DirFS(c.App))
	if err != nil {
		return fmt.Errorf("%s does not hold the web app (%w): give --app a release's folder web, or one that 'go run ./web/build DIR' wrote", c.App, err)
	}
	s, err := signer.Open(c.Dir)
	if err != nil {
		return err
	}
	defer s.Close()
	terms, err := s.NextRelease(c.Number)
	if err != nil {
		return err
	}
	cli.Remarkf("Release %d of the web app of %s\n  site     %s\n  files    %s\n  SHA-256  %s, of %s",
		terms.Number, terms.Network, terms.Site, text.Safe(c.App), app.ProgramHash(), site.Program)
	if err := c.ask("Every web device will run this code. Shall it be signed?"); err != nil {
		return err
	}
	if err := (&signing{Flags: c.Flags}).unlock(s); err != nil {
		return err
	}
	signed, err := s.SignRelease(app, terms)
	if err == nil {
		err = signed.Write(c.Out)
	}
	if err != nil {
		return err
	}
	cli.Remarkf("Signed release %d. Have %s serve the folder %s, and check it with: driftwood-ops status", terms.Number, terms.Site, text.Safe(c.Out))
	return nil
}
