package inlinegrpc

import "sync"

// initialWindowBytes is the flow control window of a new HTTP/2 connection.
const initialWindowBytes = 1<<16 - 1

// sendWindow divides the client's flow control window for the connection between grpc-go and inline replies.
// The two parts add up to what the client permits, so neither sender waits for the other. It is safe for concurrent use.
type sendWindow struct {
	mutex                    sync.Mutex
	serverBytes, inlineBytes int
}

// addClientCredit returns false if the window would overflow.
func (w *sendWindow) addClientCredit(increment uint32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if int(increment) > maxWindowBytes-w.serverBytes-w.inlineBytes {
		return false
	}
	w.inlineBytes += int(increment)
	return true
}

func (w *sendWindow) hasInlineCredit(sizeBytes int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.inlineBytes >= sizeBytes
}

// trySpendInlineCredit calls confirm only if the credit suffices, and spends it if that returns true.
func (w *sendWindow) trySpendInlineCredit(sizeBytes int, confirm func() bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.inlineBytes < sizeBytes || !confirm() {
		return false
	}
	w.inlineBytes -= sizeBytes
	return true
}

// grantServerCredit returns the increment to forward to grpc-go, or zero. A server that has used up its part
// gets the whole window. Otherwise its part is raised to half of the window once it falls below a quarter.
func (w *sendWindow) grantServerCredit() (increment uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	grantedBytes := 0
	if w.serverBytes == 0 {
		grantedBytes = w.inlineBytes
	} else if w.serverBytes < w.inlineBytes/3 {
		grantedBytes = (w.inlineBytes - w.serverBytes) / 2
	}
	w.serverBytes, w.inlineBytes = w.serverBytes+grantedBytes, w.inlineBytes-grantedBytes
	return uint32(grantedBytes)
}

// spendServerCredit reports whether grpc-go now waits for credit that only grantServerCredit can give it.
func (w *sendWindow) spendServerCredit(sizeBytes int) (needsGrant bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.serverBytes -= sizeBytes
	return sizeBytes > 0 && w.serverBytes == 0 && w.inlineBytes > 0
}
