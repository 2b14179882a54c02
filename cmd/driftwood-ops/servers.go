package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/operator/inventory"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// inventoryFlags is for the commands that work from the list of servers.
type inventoryFlags struct {
	dirFlag
	Inventory string `arg:"" help:"A CSV file with the columns name, cell and address. A spare's cell is \"spare\"."`
}

func (f inventoryFlags) servers() ([]inventory.Server, error) {
	return cli.ReadAs(f.Inventory, inventory.MaxSize, inventory.Read)
}

func (f dirFlag) serverNotes() inventory.Folder {
	return inventory.Folder(filepath.Join(f.Dir, "servers"))
}

type serversCommand struct {
	inventoryFlags
	Root       string `required:"" placeholder:"FINGERPRINT" help:"The network's fingerprint, as driftwood-root init printed it."`
	Out        string `required:"" placeholder:"DIR" help:"Write each NAME.sh here."`
	Package    string `and:"package" placeholder:"FILE" help:"The Debian package to install. Leave it out if the servers' image has it."`
	PackageURL string `and:"package" placeholder:"URL" help:"Where servers fetch that file. They check its hash."`
}

func (*serversCommand) Help() string {
	return "Give each script to its server as user data, or run it there as root. A server whose key has been fetched gets none.\n\n" +
		cli.Example("driftwood-ops servers inventory.csv --root FINGERPRINT --out boot")
}

func (c *serversCommand) Run() error {
	servers, err := c.servers()
	if err != nil {
		return err
	}
	network := text.Name(c.Root)
	if err := roster.CheckFingerprint(network); err != nil {
		return cli.Usagef("--root: %w", err)
	}
	p := inventory.Package{URL: c.PackageURL}
	if c.Package != "" {
		if p.Sum, err = sumOf(c.Package); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(c.Out); err != nil {
		return err
	}
	own, err := c.seen().LastOf(network)
	if err != nil {
		return err
	}
	for _, s := range servers {
		entry, err := c.serverNotes().Issue(s.Name, network, peersOf(s, servers, own))
		if err != nil {
			return err
		}
		if entry.Key != nil {
			continue
		}
		script, err := s.Script(entry.Ticket, p)
		path := filepath.Join(c.Out, s.Name+".sh")
		if err == nil {
			err = durable.WriteFile(path, script, 0o600)
		}
		if err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}

// peersOf picks relays that a spare can ask for a roster. A seated one is handed it by publish.
// Once there is a roster the inventory is not asked, since its servers may have been seized.
func peersOf(s inventory.Server, servers []inventory.Server, own *roster.Bundle) (addresses []string) {
	const most = 6
	if s.Cell != "" {
		return nil
	}
	cells := inventory.Cells(servers)
	for seat := range 3 {
		if own == nil {
			for _, cell := range cells {
				addresses = append(addresses, cell[seat].Addresses[0])
			}
			continue
		}
		for _, cell := range own.Roster.Cells {
			addresses = append(addresses, cell.Relays[seat].Addresses[0])
		}
	}
	return slices.Clip(addresses[:min(len(addresses), most)])
}

func sumOf(path string) (sum [32]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return [32]byte(hash.Sum(nil)), err
}
