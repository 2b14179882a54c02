package doctor

func (e Evidence) isAloneInCamp() bool {
	return e.Status.Camp.Joined && e.Status.Camp.Members == 0 && len(e.Status.Connected) == 0
}

// camp says what holds nearby mail up. A device that has relays does not need its camp.
func (e Evidence) camp() *Finding {
	switch camp := e.Status.Camp; {
	case !camp.Joined || len(e.Status.Connected) > 0:
		return nil
	case e.isAloneInCamp():
		return &Finding{"camp_alone", "This device is in a camp, and hears no other member.",
			"Check that the others are running on the same Wi-Fi, and that 'driftwood camp' shows the same code. Turn off the access point's client isolation, and let UDP port 5353 and TCP port 7445 through the firewall."}
	case camp.AwaitsOwners:
		return &Finding{"camp_new_device", "This device is new or was restored, so it cannot tell nearby mail from a repeat until its relays have answered.",
			"Connect it once, or wait for a courier's next trip. That mail stays with its senders until then."}
	case camp.AwaitsClocks:
		return &Finding{"camp_clocks", "Nearby mail waits until two clocks call the roster current.",
			"Set the date and the time on this device and on those near it. If the roster has expired, a courier can bring the next."}
	case e.Status.Expired || e.Status.Revoked:
		return nil
	case camp.Lenders > 0:
		return &Finding{"camp_lender", "A member offers its uplink, and this device reaches no relay through it.",
			"See with 'driftwood status' there that the lender is online and has not reached its cap. Let TCP port 7446 through the lender's firewall."}
	}
	return &Finding{"camp_only", "This device hears other members of its camp, so mail to them needs no internet.",
		"Mail to anyone else waits for a lender, a courier or a stick. If nearby mail waits too, let TCP port 7445 through both firewalls, and with a proxy put the local network into NO_PROXY."}
}
