package workload

// camp takes the uplink from every other device, so that half of each team is in town. The camp's courier
// makes two trips, and brings a burn back from the first. Members crash meanwhile, and one is restored.
func camp(b *builder) {
	courier := list(b.reserve(1)...)
	b.talk()
	members := deal(numbers(0, b.people), 2)[0]
	b.do(0, Contacts, Args{Devices: list(numbers(0, b.people)...)})
	b.do(0, Camp, Args{Devices: list(members...)})
	b.do(0, Camp, Args{Devices: courier, Courier: true})
	enter := func(at float64, devices Devices) {
		b.do(at, Reach, Args{Devices: devices, Relays: []Relay{}, Neighbours: list(members...)})
	}
	enter(0.05, list(members...))
	for _, at := range []float64{0.05, 0.45, 0.85} {
		enter(at, courier)
	}
	for _, at := range []float64{0.3, 0.7} {
		b.do(at, Reach, Args{Devices: courier})
	}
	b.to(0.2, Burn, b.relay(0, 0))
	for i, flat := range deal(members, 4)[:2] {
		b.do(0.1+0.25*float64(i), CrashDevice, Args{Devices: list(flat...), DownMS: b.ms(0.02)})
	}
	b.do(0.15, SnapshotDevice, Args{Devices: list(members[3])})
	b.do(0.25, RestoreDevice, Args{Devices: list(members[3])})
}
