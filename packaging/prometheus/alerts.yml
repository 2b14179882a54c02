# Alert rules for one Driftwood network, whose relays are scraped as the job driftwood-relay,
# and whose driftwood-ops monitor under any other.
groups:
  - name: driftwood
    rules:
      # One series for each instance, with its relay's name and cell even while it is down.
      - record: driftwood:named
        expr: >-
          group by (instance, relay, cell) (
            driftwood_relay_info
            or on (instance) topk by (instance) (1, last_over_time(driftwood_relay_info{relay!=""}[7d]))
            or on (instance) up{job="driftwood-relay"}
            or on (instance) driftwood_up
          )

      # The relays that are down and not known to have lost their seats. The monitor, if it runs, lists the seated ones.
      - record: driftwood:seated_down
        expr: >-
          driftwood:named{relay!=""} and on (instance) up{job="driftwood-relay"} == 0
          unless on (instance) last_over_time(driftwood_removed[7d]) == 1
          unless (driftwood:named and on () driftwood_outside_relay_reachable unless on (relay) driftwood_outside_relay_reachable)

      # One alert for all relays, on the earliest: a seized relay could report any later date.
      - alert: DriftwoodRosterExpiresSoon
        expr: min(driftwood_roster_expiry_timestamp_seconds unless driftwood_removed == 1) - time() < 3 * 24 * 3600
        labels: { severity: critical }
        annotations:
          summary: The roster has under three days left. When it expires, no device can send.
          action: Follow "Renewal" in runbooks.md.

      - alert: DriftwoodNotMonitored
        expr: absent(driftwood_roster_expiry_timestamp_seconds unless driftwood_removed == 1)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No relay reports its roster, so nothing will warn of its expiry.
          action: Check the relays and the scrape targets.

      - alert: DriftwoodRosterFork
        expr: (driftwood_fork_alarm == 1) * on (instance) group_left (relay, cell) driftwood:named
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} has seen two rosters, or two key records, under one number.'
          action: If a restored signer signed twice, catch it up and renew. Otherwise follow "Lost root" in runbooks.md.

      - alert: DriftwoodRelayDown
        expr: (up{job="driftwood-relay"} unless (driftwood_ready == 1 or driftwood_removed == 1) unless on (instance) driftwood_relay_info{relay=""}) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} serves no mailboxes, so its cell cannot spare another.'
          action: Read its log. If the server is out of your hands, follow "Burn" in runbooks.md.

      - alert: DriftwoodRelayNotDelivering
        expr: (driftwood_lacks_records == 1) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} saves no mail and delivers none, since it does not know who is revoked.'
          action: Bring back or burn the relays that are down. If no cell has two that know, run driftwood-ops republish at every desk, and at the last with --last-desk.

      - alert: DriftwoodStoreFailing
        expr: (driftwood_store_failing == 1) * on (instance) group_left (relay, cell) driftwood:named
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} cannot write to its disk, and takes no mail.'
          action: Free some space or mend the disk. The relay resumes by itself.

      - alert: DriftwoodRosterNotSpreading
        expr: ((driftwood_roster_version unless driftwood_removed == 1) < scalar(max(driftwood_roster_version))) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} holds an older roster than another does.'
          action: Publish the newest roster again. Suspect a relay that answers but stays behind.

      - alert: DriftwoodRelayUnsettled
        expr: (driftwood_settled == 0 unless driftwood_removed == 1 unless on (instance) driftwood_relay_info{relay=""}) * on (instance) group_left (relay, cell) driftwood:named
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} is unsettled, so its cell is not safe to burn.'
          action: driftwood-ops status says which relay holds it up.

      - alert: DriftwoodDiskLow
        expr: (driftwood_disk_room_bytes < 2 ^ 30) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} has under 1 GiB of room. With none it refuses new mail.'
          action: Give it a larger disk.

      # Not increase(): most damage is found at start, before the first scrape.
      - alert: DriftwoodDamageFound
        expr: (driftwood_damage_set_aside_total > 0) * on (instance) group_left (relay, cell) driftwood:named
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} has set damaged data aside since it started, and refills from its cell.'
          action: Check its disk. A restart clears this.

      - alert: DriftwoodInnerDoorShut
        expr: (driftwood_inner_door_shut == 1) * on (instance) group_left (relay, cell) driftwood:named
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'The inner door of {{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} is shut, so it would recover slowly from an overload.'
          action: Free its port, and open that in the firewall. See "Two doors" in relay.md.

      - alert: DriftwoodMailRefused
        expr: (rate(driftwood_refusals_total{reason=~"disk_full|mailbox_full|sender_quota"}[10m]) > 0) * on (instance) group_left (relay, cell) driftwood:named
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} keeps refusing mail for want of room. Senders keep it and try again.'
          action: Look for a device that stays away (driftwood-ops devices) or a full disk.

      - alert: DriftwoodStoreLost
        expr: (driftwood_store_lost == 1) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} found its store emptied or rolled back, and its cellmates have not made that good.'
          action: Check that its disk is mounted. driftwood-ops status says what else to do.

      - alert: DriftwoodRelayCopied
        expr: (driftwood_copied == 1) * on (instance) group_left (relay, cell) driftwood:named
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} runs on two machines.'
          action: Stop one and restart the other. If one is not yours, follow "Burn" in runbooks.md.

      - alert: DriftwoodRelayCutOff
        expr: (driftwood_unreachable_relays > scalar(count(driftwood:seated_down) or vector(0)) unless driftwood_removed == 1 unless on (instance) driftwood_relay_info{relay=""}) * on (instance) group_left (relay, cell) driftwood:named
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} cannot dial {{ $value }} relays, which is more than are down.'
          action: Look for a shut port or a cut between providers. driftwood-ops status names the relays.

      - alert: DriftwoodRelayUnreachable
        expr: driftwood_outside_relay_reachable == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ or $labels.relay $labels.instance }} of cell {{ $labels.cell }} does not answer at its public address.'
          action: Check its firewall and its name in DNS. If it is out of your hands, follow "Burn" in runbooks.md.

      - alert: DriftwoodMirrorUnusable
        expr: driftwood_outside_mirror_current == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'Devices cannot get the live roster from {{ $labels.url }}.'
          action: Start the mirror, or copy the roster there.

      - alert: DriftwoodRelayUncertified
        expr: driftwood_outside_relay_uncertified == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.relay }} shows browsers no good certificate, or is late to renew it.'
          action: Read the relay's log. Its certificate authority must be able to reach it on port 443.

      - alert: DriftwoodSiteChanged
        expr: driftwood_outside_site_alarm == 1
        labels: { severity: critical }
        annotations:
          summary: "The web app's site has served files that the root has not signed."
          action: Follow "Seized site" in web-site.md.

      - alert: DriftwoodSiteUnusable
        expr: driftwood_outside_site_unusable == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The web app's site is down or lacks files, so nobody can install or update the app."
          action: driftwood-ops status says what is wrong.

      - alert: DriftwoodRosterUnseen
        expr: driftwood_outside_roster_unseen == 1
        labels: { severity: critical }
        annotations:
          summary: 'The live roster has changes that the monitor has not been told are yours.'
          action: >-
            Read them with sudo -u driftwood-monitor driftwood-ops status --dir /var/lib/driftwood-monitor --roster /etc/driftwood/start.roster.
            Add --accept VERSION if they are yours, or follow "Lost root" in runbooks.md.

      - alert: DriftwoodRosterDatedAhead
        expr: driftwood_outside_roster_dated_ahead == 1
        labels: { severity: critical }
        annotations:
          summary: 'The live roster is dated in the future, so devices will stop sending before it says.'
          action: Set the signer's clock, and renew with --new-clock-epoch.

      - alert: DriftwoodNoSpare
        expr: driftwood_outside_spares == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: 'No spare is running, so the next burn must wait for a new server.'
          action: Start one, as under "More servers" in runbooks.md.

      - alert: DriftwoodNotWatchedFromOutside
        expr: absent(time() - driftwood_outside_look_timestamp_seconds < 600)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'Nothing checks the public ports and the mirrors.'
          action: Run driftwood-ops monitor, and scrape it.

  - name: driftwood-gates
    rules:
      # A gate compares only its own bridges, and may have just one. The second part compares those of all gates.
      - alert: DriftwoodBridgeProbablyBlocked
        expr: >-
          driftwood_gate_bridge_probably_blocked == 1
          or driftwood_gate_usual_links >= 10 and 10 * driftwood_gate_links < driftwood_gate_usual_links
          and scalar(sum(driftwood_gate_links)) - driftwood_gate_links
          >= clamp_min((scalar(sum(driftwood_gate_usual_links)) - driftwood_gate_usual_links) / 2, 10)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'The bridge with the id {{ $labels.bridge }} has under a tenth of its usual links.'
          action: 'driftwood-ops bridges {{ $labels.bridge }} names it, and says whether it is down. If not, follow "A bridge is blocked" in bridges.md.'

      - alert: DriftwoodGateFull
        expr: (driftwood_gate_open_links or sum without (bridge) (driftwood_gate_links)) > 0.8 * driftwood_gate_max_links
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The gate {{ $labels.instance }} carries over four fifths of the links that it may.'
          action: Raise LINKS in its gate.env if it has the memory, or move some of its bridges to another gate.

      - alert: DriftwoodGateDown
        expr: up == 0 and max_over_time(driftwood_gate_max_links[7d])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The gate {{ $labels.instance }} does not answer, so its bridges may lead nowhere.'
          action: Start it. If it is out of your hands, follow "A bridge or a gate is seized" in bridges.md.
