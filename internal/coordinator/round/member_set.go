package round

import "math/bits"

// MemberSet is a bitmap indexed by member id. Its JSON form takes under 700 bytes for 4,000 members.
type MemberSet []byte

// NewMemberSet returns the set of members.
func NewMemberSet(members []uint32) (set MemberSet) {
	for _, member := range members {
		set.AddMember(member)
	}
	return set
}

// HasMember reports whether member is in the set.
func (s MemberSet) HasMember(member uint32) bool {
	return int(member/8) < len(s) && s[member/8]&(1<<(member%8)) != 0
}

// AddMember adds member to the set.
func (s *MemberSet) AddMember(member uint32) {
	*s = append(*s, make([]byte, max(0, int(member/8)+1-len(*s)))...)
	(*s)[member/8] |= 1 << (member % 8)
}

func (s MemberSet) removeMember(member uint32) {
	if s.HasMember(member) {
		s[member/8] &^= 1 << (member % 8)
	}
}

// CountMembers returns the size of the set.
func (s MemberSet) CountMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount8(word)
	}
	return count
}

// ListMembers returns the members in ascending order.
func (s MemberSet) ListMembers() (members []uint32) {
	for member := range uint32(8 * len(s)) {
		if s.HasMember(member) {
			members = append(members, member)
		}
	}
	return members
}
