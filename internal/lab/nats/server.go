// Package nats runs the lab's workloads on NATS JetStream, the system that
// Driftwood is compared with: three real servers with TLS 1.3, which sync
// every write. It is tuned to win; docs/nats.md gives the settings and why.
package nats

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/lab/system"
)

// Release is the server that the settings were chosen for.
const Release = "github.com/nats-io/nats-server/v2@v2.15.3"

const (
	replicas = 3
	maxBody  = 8 << 20
)

// System is NATS JetStream as one cell.
type System struct{}

var _ system.System = System{}

// The server's settings. Routes are pinged each second so that a frozen server is soon dropped.
const serverConfig = `server_name: %[1]q
listen: %[2]q
max_payload: %[3]d
tls { cert_file: %[4]q, key_file: %[4]q, min_version: "1.3", handshake_first: true, timeout: 10 }
jetstream { store_dir: %[5]q, sync_interval: always }
cluster {
	name: lab
	listen: %[6]q
	routes: [%[7]s]
	no_advertise: true
	ping_interval: "1s"
	ping_max: 2
	tls { cert_file: %[4]q, key_file: %[4]q, ca_file: %[4]q, min_version: "1.3" }
}
`

// Prepare writes the cluster's certificate and each server's settings.
func (System) Prepare(_ context.Context, site system.Site) error {
	if len(site.Servers) != replicas {
		return fmt.Errorf("NATS stands in for one cell, and this workload has %d: use a workload with \"cells\":1", len(site.Servers)/replicas)
	}
	if _, err := serverProgram(); err != nil {
		return err
	}
	if err := writeCertificate(site); err != nil {
		return err
	}
	var routes []string
	for _, s := range site.Servers {
		routes = append(routes, fmt.Sprintf("%q", "nats://"+s.PeerAddress))
	}
	for _, s := range site.Servers {
		const headerRoom = 1 << 10
		config := fmt.Sprintf(serverConfig, s.Name, s.Address, maxBody+headerRoom,
			certificatePath(site), s.Dir, s.PeerAddress, strings.Join(routes, ", "))
		if err := os.WriteFile(configPath(site, s), []byte(config), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// Command runs a server with a lazier collector than Go's default, which trades memory for waits.
// NATS_GOGC=off shows its waits with no collections at all.
func (System) Command(site system.Site, s system.Server) (system.Command, error) {
	program, err := serverProgram()
	return system.Command{
		Args: []string{program, "--config", configPath(site, s)},
		Env:  []string{"GOGC=" + cmp.Or(os.Getenv("NATS_GOGC"), "400")},
	}, err
}

func serverProgram() (string, error) {
	path, err := exec.LookPath("nats-server")
	if err != nil {
		return "", fmt.Errorf("nats-server is not on the PATH. To get it:\n\tgo install %s\n\texport PATH=\"$PATH:$(go env GOPATH)/bin\"", Release)
	}
	return path, nil
}

func configPath(site system.Site, s system.Server) string {
	return filepath.Join(site.Dir, s.Name+".conf")
}
