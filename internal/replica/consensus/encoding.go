package consensus

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"sparsemerge/internal/format/digest"
)

// The encodings in this file are stored in the log, whose format version covers them.

// Proposal is a command or a voter replacement on its way into the log.
type Proposal struct {
	// Origin is the replica that received the request and has its blobs.
	Origin    uint64 `json:"origin"`
	RequestID uint64 `json:"request_id"`

	Command []byte          `json:"-"`
	Blobs   []digest.Digest `json:"-"`

	Replacement *Replacement `json:"replacement,omitempty"`
}

// entryHeader precedes the blob digests and the command in the data of a normal entry.
type entryHeader struct {
	Origin, RequestID uint64
	BlobCount         uint32
}

func encodeCommandEntry(proposal *Proposal) *raftpb.Entry {
	header := entryHeader{Origin: proposal.Origin, RequestID: proposal.RequestID, BlobCount: uint32(len(proposal.Blobs))}
	data, err := binary.Append(nil, binary.LittleEndian, header)
	checkInvariant(err)
	for _, name := range proposal.Blobs {
		data = append(data, name[:]...)
	}
	return &raftpb.Entry{Data: append(data, proposal.Command...)}
}

// encodeFormationEntry returns a command entry without an origin, whose request ID is the ID of a Formation.
func encodeFormationEntry(id uint64) *raftpb.Entry {
	return encodeCommandEntry(&Proposal{RequestID: id})
}

// decodeFormationEntry returns 0 for every other entry.
func decodeFormationEntry(entry *raftpb.Entry) (id uint64) {
	if proposal := decodeNormalEntry(entry); proposal != nil && proposal.Origin == raft.None {
		return proposal.RequestID
	}
	return 0
}

// decodeCommandEntry returns nil for a configuration change, a formation entry and the empty entry of a new leader.
func decodeCommandEntry(entry *raftpb.Entry) *Proposal {
	if proposal := decodeNormalEntry(entry); proposal != nil && proposal.Origin != raft.None {
		return proposal
	}
	return nil
}

func decodeNormalEntry(entry *raftpb.Entry) *Proposal {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) == 0 {
		return nil
	}
	var header entryHeader
	headerSize, err := binary.Decode(data, binary.LittleEndian, &header)
	checkInvariant(err)
	data = data[headerSize:]
	proposal := &Proposal{Origin: header.Origin, RequestID: header.RequestID, Blobs: make([]digest.Digest, header.BlobCount)}
	for index := range proposal.Blobs {
		data = data[copy(proposal.Blobs[index][:], data):]
	}
	proposal.Command = data
	return proposal
}

func listEntryBlobs(entries []*raftpb.Entry) []digest.Digest {
	var names []digest.Digest
	for _, entry := range entries {
		if proposal := decodeCommandEntry(entry); proposal != nil {
			names = append(names, proposal.Blobs...)
		}
	}
	return names
}

// decodeChangeEntry returns nil unless entry is a configuration change. Only the change that adds a learner
// has a proposal.
func decodeChangeEntry(entry *raftpb.Entry) (change *raftpb.ConfChangeV2, proposal *Proposal) {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil, nil
	}
	change = &raftpb.ConfChangeV2{}
	checkInvariant(proto.Unmarshal(entry.GetData(), change))
	if len(change.GetContext()) > 0 {
		checkInvariant(json.Unmarshal(change.GetContext(), &proposal))
	}
	return change, proposal
}

// snapshotContent is the data of a Raft snapshot.
type snapshotContent struct {
	Membership Membership
	Blobs      []digest.Digest
	// State is the state machine's snapshot. The snapshot at bootstrapIndex has none.
	State []byte
	// Releases up to 0.4.0 store neither Formation nor TermStarts.
	Formation  Formation
	TermStarts termStarts
}

func encodeSnapshot(content snapshotContent) []byte {
	var buffer bytes.Buffer
	checkInvariant(gob.NewEncoder(&buffer).Encode(content))
	return buffer.Bytes()
}

func decodeSnapshot(snapshot *raftpb.Snapshot) (content snapshotContent, err error) {
	if err := gob.NewDecoder(bytes.NewReader(snapshot.GetData())).Decode(&content); err != nil {
		return content, fmt.Errorf("decode the snapshot at index %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	metadata := snapshot.GetMetadata()
	content.Formation = content.Formation.mergeWith(Formation{Index: metadata.GetIndex()})
	content.TermStarts = content.TermStarts.addPosition(Position{metadata.GetTerm(), metadata.GetIndex()})
	return content, nil
}
