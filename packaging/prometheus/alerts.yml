# Alert rules for one Driftwood network, whose relays are scraped as the job driftwood-relay.
groups:
  - name: driftwood
    rules:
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
        expr: driftwood_fork_alarm == 1
        labels: { severity: critical }
        annotations:
          summary: The relay has seen two rosters, or two key records, under one number.
          action: If a restored signer signed twice, catch it up and renew. Otherwise follow "Lost root" in runbooks.md.

      - alert: DriftwoodRelayDown
        expr: up{job="driftwood-relay"} unless (driftwood_ready == 1 or driftwood_removed == 1)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The relay serves no mailboxes, so its cell cannot spare another.
          action: Read its log. If the server is out of your hands, follow "Burn" in runbooks.md.

      - alert: DriftwoodStoreFailing
        expr: driftwood_store_failing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The relay cannot write to its disk, and takes no mail.
          action: Free some space or mend the disk. The relay resumes by itself.

      - alert: DriftwoodRosterNotSpreading
        expr: (driftwood_roster_version unless driftwood_removed == 1) < scalar(max(driftwood_roster_version))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay holds an older roster than another does.
          action: Publish the newest roster again. Suspect a relay that answers but stays behind.

      - alert: DriftwoodRelayUnsettled
        expr: driftwood_settled == 0 unless driftwood_removed == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The relay's cell is not safe to burn.
          action: driftwood-ops status says which relay holds it up.

      - alert: DriftwoodDiskLow
        expr: driftwood_disk_room_bytes < 2 ^ 30
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The relay has under 1 GiB of room. With none it refuses new mail.
          action: Give it a larger disk.

      # Not increase(): most damage is found at start, before the first scrape.
      - alert: DriftwoodDamageFound
        expr: driftwood_damage_set_aside_total > 0
        labels: { severity: warning }
        annotations:
          summary: The relay has set damaged data aside since it started, and refills from its cell.
          action: Check its disk. A restart clears this.

      - alert: DriftwoodMailRefused
        expr: rate(driftwood_refusals_total{reason=~"disk_full|mailbox_full|sender_quota"}[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The relay keeps refusing mail for want of room. Senders keep it and try again.
          action: Look for a device that stays away (driftwood-ops devices) or a full disk.
