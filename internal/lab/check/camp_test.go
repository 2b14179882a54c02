package check

import (
	"testing"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

// camp leaves devices 0 and 1 only each other and the courier 2, which is in town from 100 s to 150 s.
func (s *script) camp() *script {
	s.step(0, workload.Contacts, workload.Args{}, history.Resolved{DeviceList: []int{0, 3}})
	s.step(0, workload.Camp, workload.Args{}, history.Resolved{DeviceList: []int{0, 1}})
	s.device(0, workload.Camp, 2, workload.Args{Courier: true})
	s.reach(1, 0, false, nil, 1)
	s.reach(1, 1, false, nil)
	s.reach(1, 2, false, nil, 0, 1)
	s.device(100, workload.Reach, 2, workload.Args{})
	s.reach(150, 2, false, nil, 0, 1)
	return s
}

func TestACampCarriesMail(t *testing.T) {
	tell(t, []story{
		{"nearby", "", "", func(s *script) { s.read(29, s.camp().accept(10, 1, 0), 1) }},
		{"nearby, but late", NotCarried, "", func(s *script) { s.read(31, s.camp().accept(10, 1, 0), 1) }},
		{"nearby, once its recipient is back", "", "", func(s *script) {
			s.device(20, workload.Offline, 0, workload.Args{})
			s.device(60, workload.Online, 0, workload.Args{})
			s.read(79, s.camp().accept(10, 1, 0), 1)
		}},
		{"to town", "", "", func(s *script) { s.read(119, s.camp().accept(10, 0, 3), 1) }},
		{"to town, but late", NotCarried, "", func(s *script) { s.read(121, s.camp().accept(10, 0, 3), 1) }},
		{"to town, with no card", "", "", func(s *script) { s.read(300, s.camp().accept(10, 1, 3), 1) }},
		{"to town, as the courier leaves", "", "", func(s *script) { s.read(300, s.camp().accept(90, 0, 3), 1) }},
		{"from town", "", "", func(s *script) { s.read(169, s.camp().save(10, 3, 0), 1) }},
		{"from town, but late", NotCarried, "", func(s *script) { s.read(171, s.camp().save(10, 3, 0), 1) }},
	})
}
