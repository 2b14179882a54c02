package live

// Binding is the channel binding of RFC 9266.
func (l *link) Binding() [32]byte {
	state := l.tls.ConnectionState()
	binding, _ := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32) // TLS 1.3 always can
	return [32]byte(binding)
}
