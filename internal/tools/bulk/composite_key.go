package bulk

// keySeparator joins the parts of a key that comes from several columns.
const keySeparator = '/'

// appendKeyPart percent-encodes the separator and the percent sign, so that different tuples never give the same key.
func appendKeyPart(key, part []byte) []byte {
	for _, character := range part {
		switch character {
		case keySeparator:
			key = append(key, "%2F"...)
		case '%':
			key = append(key, "%25"...)
		default:
			key = append(key, character)
		}
	}
	return key
}

// appendKey appends the key that consists of parts. A single part is unchanged. If all are empty, so is the key.
func appendKey(key []byte, parts [][]byte) []byte {
	if len(parts) == 1 {
		return append(key, parts[0]...)
	}
	start := len(key)
	for i, part := range parts {
		if i > 0 {
			key = append(key, keySeparator)
		}
		key = appendKeyPart(key, part)
	}
	if len(key)-start == len(parts)-1 {
		return key[:start]
	}
	return key
}
