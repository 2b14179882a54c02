# Read by packaging/release.sh, which sets the variables. Modes are spelt out,
# or the builder's umask would end up in the package.
name: driftwood
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: net
priority: optional
maintainer: Driftwood maintainers <driftwood@tideline.example>
description: |-
  messaging network whose relays can be burned and replaced
  The relay, the device, the operator's tool and the offline signer, with
  service units, a launcher, alert rules and the files of the web app.
depends:
  - adduser
recommends:
  - ca-certificates
# The launcher needs it. Every desktop has it, and a relay does not want it.
suggests:
  - xdg-utils
scripts:
  postinstall: packaging/debian/postinst.sh
  preremove: packaging/debian/prerm.sh
contents:
  - src: ${PROGRAMS}/driftwood*
    dst: /usr/bin/
    expand: true
    file_info: { mode: 0755 }
  - src: packaging/debian/run.sh
    dst: /usr/lib/driftwood/run
    file_info: { mode: 0755 }
  - src: packaging/debian/driftwood-relay.service
    dst: /lib/systemd/system/driftwood-relay.service
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood-mirror.service
    dst: /lib/systemd/system/driftwood-mirror.service
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood-gate.service
    dst: /lib/systemd/system/driftwood-gate.service
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood-monitor.service
    dst: /lib/systemd/system/driftwood-monitor.service
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood.service
    dst: /usr/lib/systemd/user/driftwood.service
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood-redeem.service
    dst: /usr/lib/systemd/user/driftwood-redeem.service
    file_info: { mode: 0644 }
  - src: packaging/debian/mirror.env
    dst: /etc/driftwood/mirror.env
    type: config|noreplace
    file_info: { mode: 0644 }
  - src: packaging/debian/gate.env
    dst: /etc/driftwood/gate.env
    type: config|noreplace
    file_info: { mode: 0644 }
  - src: packaging/debian/relay.env
    dst: /etc/driftwood/relay.env
    type: config|noreplace
    file_info: { mode: 0644 }
  - src: packaging/debian/driftwood.desktop
    dst: /usr/share/applications/driftwood.desktop
    file_info: { mode: 0644 }
  - src: web/app/icon.svg
    dst: /usr/share/icons/hicolor/scalable/apps/driftwood.svg
    file_info: { mode: 0644 }
  - src: packaging/prometheus/alerts.yml
    dst: /usr/share/driftwood/alerts.yml
    file_info: { mode: 0644 }
  # The script has set these modes.
  - src: ${WEB}
    dst: /usr/share/driftwood/web
    type: tree
    expand: true
  - src: ${MANUAL}
    dst: /usr/share/doc/driftwood
    type: tree
    expand: true
  # Systems that leave out documentation still keep a file of this name.
  - src: ${PROGRAMS}/THIRD-PARTY-NOTICES.txt
    dst: /usr/share/doc/driftwood/copyright
    expand: true
    file_info: { mode: 0644 }
