package ways

import "tideline.example/driftwood/internal/endpoint/report"

// OwnWay is the way that last worked, as in host.Route.Way, unless that is itself borrowed.
func (s *Set) OwnWay() (url string, own bool) { return s.last.url, s.last.kind != report.Lender }
