package httpanswer

import (
	"net/http"
	"strings"
	"testing"
)

func TestInterimAnswersAreNoRefusal(t *testing.T) {
	const interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
	for final, status := range map[string]int{"200 OK": 200, "101 Switching Protocols": 101, "403 Forbidden": 403} {
		response, err := Read(strings.NewReader(interim+"HTTP/1.1 "+final+"\r\n\r\n"), &http.Request{Method: http.MethodConnect})
		if err != nil || response.StatusCode != status {
			t.Errorf("%s is read as %v, %v", final, response, err)
		}
	}
	if _, err := Read(strings.NewReader(strings.Repeat(interim, 1000)+"HTTP/1.1 200 OK\r\n\r\n"), nil); err == nil {
		t.Error("interim answers may go on without end")
	}
}
