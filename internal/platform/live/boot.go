//go:build !js

package live

import "sync"

var bootID = sync.OnceValue(readBootID)
