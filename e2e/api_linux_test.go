//go:build long

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// call uses a running device's local API. With hundreds of devices, that costs far less than a command for each.
func call[T any](s *site, device, method, path, body string) (all []T, err error) {
	// The socket's own path may be too long for an address.
	folder, err := os.Open(filepath.Join(s.dir, device, "local"))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/api.sock", folder.Fd()))
	}
	client := http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	request, err := http.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= 300 {
		cause, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s at %s: %s", method, path, device, cause)
	}
	for lines := json.NewDecoder(response.Body); ; {
		var one T
		switch err := lines.Decode(&one); {
		case errors.Is(err, io.EOF):
			return all, nil
		case err != nil:
			return nil, err
		}
		all = append(all, one)
	}
}
