package teams

import (
	"fmt"

	"tideline.example/driftwood/internal/endpoint/report"
)

// Audience returns a team's id and its other members, for a roll call. It refuses what Post would.
func (s *Set) Audience(typed string) (id string, others []string, err error) {
	h, err := s.find(typed)
	switch {
	case err != nil:
		return "", nil, err
	case h.unsure:
		return "", nil, report.ErrOldList
	case h.list == nil:
		return "", nil, fmt.Errorf("%w: %s is %s", report.ErrNotMember, h.ref.ID, h.state)
	}
	return h.ref.String(), h.list.Others(s.self()), nil
}
