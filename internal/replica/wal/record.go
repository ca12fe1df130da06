package wal

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"sparsemerge/internal/replica/consensus"
)

const checksumSize = 4

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// recordHeader follows a CRC-32C of the rest of the record. The body is a raftpb.Message with the fields of a
// MsgStorageAppend. Integers are little-endian.
type recordHeader struct {
	BodySize  uint64
	ReplicaID uint64
	WriteID   consensus.WriteID
}

type record struct {
	replicaID uint64
	write     consensus.Write
}

func encodeRecord(replicaID uint64, write *consensus.Write) ([]byte, error) {
	body := &raftpb.Message{
		Term: write.HardState.Term, Vote: write.HardState.Vote, Commit: write.HardState.Commit,
		Snapshot: write.Snapshot, Entries: write.Entries,
	}
	header := recordHeader{BodySize: uint64(proto.Size(body)), ReplicaID: replicaID, WriteID: write.WriteID}
	encoded, err := binary.Append(make([]byte, checksumSize), binary.LittleEndian, header)
	if err == nil {
		encoded, err = proto.MarshalOptions{}.MarshalAppend(encoded, body)
	}
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[checksumSize:], checksumTable))
	return encoded, nil
}

// containsRecord reports whether a complete record of the replica starts at any offset of content.
func containsRecord(content []byte, replicaID uint64) bool {
	const replicaIDOffset = checksumSize + 8
	for ; len(content) >= replicaIDOffset+8; content = content[1:] {
		if binary.LittleEndian.Uint64(content[replicaIDOffset:]) != replicaID {
			continue
		}
		if decoded, _ := decodeRecord(content); decoded != nil {
			return true
		}
	}
	return false
}

// decodeRecord returns the record at the start of content and its size, or nil if it is incomplete or damaged.
func decodeRecord(content []byte) (decoded *record, size int) {
	if len(content) < checksumSize {
		return nil, 0
	}
	var header recordHeader
	headerSize, err := binary.Decode(content[checksumSize:], binary.LittleEndian, &header)
	bodyOffset := checksumSize + headerSize
	if err != nil || header.BodySize > uint64(len(content)-bodyOffset) {
		return nil, 0
	}
	size = bodyOffset + int(header.BodySize)
	body := &raftpb.Message{}
	if crc32.Checksum(content[checksumSize:size], checksumTable) != binary.LittleEndian.Uint32(content) ||
		proto.Unmarshal(content[bodyOffset:size], body) != nil {
		return nil, 0
	}
	return &record{replicaID: header.ReplicaID, write: consensus.Write{
		WriteID:   header.WriteID,
		HardState: &raftpb.HardState{Term: body.Term, Vote: body.Vote, Commit: body.Commit},
		Snapshot:  body.GetSnapshot(), Entries: body.GetEntries(),
	}}, size
}
