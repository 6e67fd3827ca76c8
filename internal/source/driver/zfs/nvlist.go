package zfs

import "golang.org/x/sys/unix"

// nvlist has values of the types that appendPair names. True is a name with no value.
type nvlist map[string]any

// repeated is a list in which a name has several values.
type repeated map[string][]string

const (
	typeBoolean, typeInt32, typeUint64, typeString = 1, 5, 8, 9
	typeList, typeLists                            = 19, 20
	uniqueNames                                    = 1
)

var littleEndian = native.AppendUint16(nil, 1)[0]

// pack uses the native encoding.
func (l nvlist) pack() []byte {
	return l.appendPairs(appendHeader([]byte{0, littleEndian, 0, 0}, uniqueNames))
}

func appendHeader(b []byte, flags uint32) []byte {
	const version = 0
	return native.AppendUint32(native.AppendUint32(b, version), flags)
}

func (l nvlist) appendPairs(b []byte) []byte {
	for name, value := range l {
		b = appendPair(b, name, value)
	}
	return native.AppendUint32(b, 0)
}

func (l repeated) appendPairs(b []byte) []byte {
	for name, values := range l {
		for _, value := range values {
			b = appendPair(b, name, value)
		}
	}
	return native.AppendUint32(b, 0)
}

func appendPair(b []byte, name string, value any) []byte {
	pad := func(b []byte) []byte { return append(b, make([]byte, -len(b)&7)...) }
	var kind, count uint32 = 0, 1
	var data, inner []byte
	switch v := value.(type) {
	case bool:
		kind, count = typeBoolean, 0
	case int32:
		kind, data = typeInt32, native.AppendUint32(nil, uint32(v))
	case uint64:
		kind, data = typeUint64, native.AppendUint64(nil, v)
	case string:
		kind, data = typeString, append([]byte(v), 0)
	case nvlist: // An nvlist_t stands here, and its pairs follow this one.
		kind, data, inner = typeList, append(appendHeader(nil, uniqueNames), make([]byte, 16)...), v.appendPairs(nil)
	case repeated:
		kind, data, inner = typeList, append(appendHeader(nil, 0), make([]byte, 16)...), v.appendPairs(nil)
	}
	padded, data := pad(append([]byte(name), 0)), pad(data)
	b = native.AppendUint32(b, uint32(16+len(padded)+len(data)))
	b = native.AppendUint16(native.AppendUint16(b, uint16(len(name)+1)), 0)
	b = native.AppendUint32(native.AppendUint32(b, count), kind)
	return append(append(append(b, padded...), data...), inner...)
}

// unpack reads a list that the kernel wrote, up to the first list inside it. It finds nothing
// in one of another encoding, as in the history of a pool from another kind of machine.
func unpack(b []byte) map[string][]byte {
	values := map[string][]byte{}
	if len(b) < 12 || b[0] != 0 || b[1] != littleEndian {
		return values
	}
	for b = b[12:]; len(b) >= 16; {
		size, valueAt, kind := int(native.Uint32(b)), 16+(int(native.Uint16(b[4:]))+7)&^7, native.Uint32(b[12:])
		if size < valueAt || size > len(b) || kind == typeList || kind == typeLists {
			break
		}
		values[unix.ByteSliceToString(b[16:valueAt])], b = b[valueAt:size], b[size:]
	}
	return values
}

// errnoOf reads a value that says why ZFS refused a snapshot.
func errnoOf(value []byte) error { return unix.Errno(native.Uint32(value)) }
