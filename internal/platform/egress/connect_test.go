package egress

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
)

func TestAnySuccessOpensAProxysTunnel(t *testing.T) {
	for status, opens := range map[int]bool{200: true, 202: true, 204: true, 302: false, 403: false} {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			http.ReadRequest(bufio.NewReader(far))
			fmt.Fprintf(far, "HTTP/1.1 %d Whatever\r\n\r\n", status)
		}()
		if err := askToConnect(near, nil, "relay.test:443"); (err == nil) != opens {
			t.Errorf("%d gives %v", status, err)
		}
	}
}
