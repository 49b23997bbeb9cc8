package wire

// Appender is a value that encodes itself at the end of a buffer, so that the buffer's owner need not copy it.
type Appender interface {
	AppendTo(buffer []byte) []byte
}

// Encoded is an Appender of bytes that are already encoded.
type Encoded []byte

// AppendTo implements Appender.
func (e Encoded) AppendTo(buffer []byte) []byte { return append(buffer, e...) }
