//go:build unix

package cli

import "testing"

func TestRootKeepsOutOfAServicesFolder(t *testing.T) {
	const root, service = 0, 999
	if checkOwner("monitor", service, root) == nil || checkOwner("monitor", service, service) != nil || checkOwner("desk", root, root) != nil {
		t.Error("root may write where the monitor cannot read, or the owner may not")
	}
}
