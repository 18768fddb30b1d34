// Between changes every branch has at least two entries, be they children or prefixes.

#include "fib/trie_writer.h"

namespace perch::fib {
namespace {

// Of the branch that would hold it.
uint32_t depth_of(uint32_t length) { return length == 0 ? 0 : (length - 1) / 8; }

uint32_t prefix_bit(uint32_t byte, uint32_t bits) {
  return Branch::kPrefixBits + ((256 + byte) >> (8 - bits));
}

uint32_t bit_of(const KeyPrefix& prefix) {
  const uint32_t depth = depth_of(prefix.length);
  return prefix_bit(byte_of(prefix.key, depth), prefix.length - 8 * depth);
}

// `above` is of whole bytes.
KeyPrefix extended(KeyPrefix above, uint32_t byte, uint32_t bits) {
  (above.length < 64 ? above.key.high : above.key.low) |= uint64_t{byte} << (56 - above.length % 64);
  above.length += bits;
  return above;
}

uint32_t common_bytes(Key a, Key b) {
  return (a.high != b.high ? std::countl_zero(a.high ^ b.high) : 64 + std::countl_zero(a.low ^ b.low)) / 8;
}

uint32_t entries_in(const Branch& branch) {
  return branch.set_before[Branch::kWords - 1] + std::popcount(branch.bits[Branch::kWords - 1]);
}

size_t branch_bytes(uint32_t entries) { return sizeof(Branch) + entries * sizeof(Ref); }

// Whether the prefix belongs below the path's branch.
bool leads_to(const Path& path, const KeyPrefix& prefix) {
  return path.is_leaf == 0 && prefix.length > path.length &&
         agree(prefix.key, path.key, mask_of(path.length));
}

bool is_leaf_of(const Path& path, const KeyPrefix& prefix) {
  return path.is_leaf != 0 && KeyPrefix{path.key, path.length}.order() == prefix.order();
}

// Returns the link as it was. kIsCovered belongs to the place, so it stays.
Ref relink(Ref& link, Ref to) {
  const Ref before = link;
  publish(link, to == 0 ? 0 : (to & ~kIsCovered) | (before & kIsCovered));
  return before;
}

uint32_t replace_value(uint32_t& slot, uint32_t value) {
  const uint32_t before = slot;
  publish(slot, value);
  return before;
}

}  // namespace

uint32_t TrieWriter::set(const KeyPrefix& prefix, uint32_t value) {
  if (value != 0) return insert(prefix, value);
  if ((root_ & kIsPath) != 0 && is_leaf_of(account_.at<Path>(node_of(root_)), prefix)) {
    const uint32_t before = account_.at<Path>(node_of(root_)).next;
    replace(0);
    return before;
  }
  return root_ == 0 ? 0 : erase(root_, 0, prefix);
}

uint32_t TrieWriter::get(const KeyPrefix& prefix) const {
  const Match match = longest_match(account_, root_, prefix.key, prefix.length);
  return match.length == prefix.length ? match.value : 0;
}

uint32_t TrieWriter::insert(const KeyPrefix& prefix, uint32_t value) {
  if (root_ == 0) return relink(root_, add_path(prefix, true, value));
  Ref* link = &root_;
  for (uint32_t depth = 0;;) {
    const Ref node = node_of(*link);
    if ((*link & kIsPath) != 0) {
      Path& path = account_.at<Path>(node);
      if (is_leaf_of(path, prefix)) return replace_value(path.next, value);
      if (leads_to(path, prefix)) {
        link = &path.next;
        depth = path.length / 8;
      } else {
        split(*link, depth, prefix);
      }
      continue;
    }
    const bool ends_here = depth_of(prefix.length) == depth;
    const uint32_t bit = ends_here ? bit_of(prefix) : byte_of(prefix.key, depth);
    if (!has_bit(account_, node, bit)) {
      toggle(*link, bit, ends_here ? value : add_path(prefix, true, value));
      return 0;
    }
    link = &account_.at<Ref>(slot_of(account_, node, bit));
    if (ends_here) return replace_value(*link, value);
    ++depth;
  }
}

// Puts a branch where the prefix leaves the path. For now it holds only what the path did.
void TrieWriter::split(Ref& link, uint32_t depth, const KeyPrefix& prefix) {
  const Path path = account_.at<Path>(node_of(link));
  const uint32_t fork =
      std::min({common_bytes(path.key, prefix.key), depth_of(prefix.length), depth_of(path.length)});
  const bool path_ends_here = depth_of(path.length) == fork;
  const uint32_t bit =
      path_ends_here && path.is_leaf != 0 ? bit_of({path.key, path.length}) : byte_of(path.key, fork);
  const Ref ref = account_.allocate(branch_bytes(1));
  Branch& branch = account_.at<Branch>(ref) = {};
  branch.bits[bit / 64] = uint64_t{1} << bit % 64;
  std::fill(branch.set_before + bit / 64 + 1, std::end(branch.set_before), 1);
  account_.at<Ref>(ref + sizeof(Branch)) = path_ends_here ? path.next : link & ~kIsCovered;
  const Ref before =
      relink(link, fork == depth ? ref : add_path(KeyPrefix::of(path.key, 8 * fork), false, ref));
  if (path_ends_here) retire_node(before);
}

// `link` is not the prefix's own leaf.
uint32_t TrieWriter::erase(Ref& link, uint32_t depth, const KeyPrefix& prefix) {
  Ref* to_branch = &link;
  if ((link & kIsPath) != 0) {
    Path& path = account_.at<Path>(node_of(link));
    if (!leads_to(path, prefix)) return 0;
    to_branch = &path.next;
    depth = path.length / 8;
  }
  const Ref branch = node_of(*to_branch);
  const bool ends_here = depth_of(prefix.length) == depth;
  const uint32_t bit = ends_here ? bit_of(prefix) : byte_of(prefix.key, depth);
  if (!has_bit(account_, branch, bit)) return 0;
  Ref& slot = account_.at<Ref>(slot_of(account_, branch, bit));
  const Ref word = slot;
  const bool is_leaf =
      !ends_here && (word & kIsPath) != 0 && is_leaf_of(account_.at<Path>(node_of(word)), prefix);
  if (!ends_here && !is_leaf) return erase(slot, depth + 1, prefix);
  const uint32_t value = is_leaf ? account_.at<Path>(node_of(word)).next : word;
  toggle(*to_branch, bit, 0);
  if (is_leaf) retire_node(word);
  if (entries_in(account_.at<Branch>(node_of(*to_branch))) == 1) compact(link, depth, prefix.key);
  return value;
}

// The branch at `depth` has one entry left. `link` leads to it, or to the path before it.
void TrieWriter::compact(Ref& link, uint32_t depth, Key key) {
  const Ref ref = (link & kIsPath) != 0 ? account_.at<Path>(node_of(link)).next : node_of(link);
  const Ref word = account_.at<Ref>(ref + sizeof(Branch));
  const auto& bits = account_.at<Branch>(ref).bits;
  const u64* set = std::ranges::find_if(bits, [](u64 each) { return each != 0; });
  const auto bit = static_cast<uint32_t>((set - bits) * 64 + std::countr_zero(*set));
  const KeyPrefix above = KeyPrefix::of(key, 8 * depth);
  Ref rest = word;
  if (bit >= Branch::kPrefixBits) {
    const uint32_t index = bit - Branch::kPrefixBits;
    const uint32_t length = std::bit_width(index) - 1;
    rest = add_path(extended(above, index << (8 - length) & 0xff, length), true, word);
  } else if ((word & kIsPath) == 0) {
    rest = add_path(extended(above, bit, 8), false, node_of(word));
  }
  const Ref before = relink(link, rest);
  if ((before & kIsPath) != 0) retire_node(before);
  retire_node(ref);
}

// Replaces the branch by one that has the bit and its `word`, or has them no more.
void TrieWriter::toggle(Ref& link, uint32_t bit, uint32_t word) {
  const Ref old = node_of(link);
  const bool adds = !has_bit(account_, old, bit);
  const size_t old_bytes = branch_bytes(entries_in(account_.at<Branch>(old)));
  const Ref ref = account_.allocate(adds ? old_bytes + sizeof(Ref) : old_bytes - sizeof(Ref));
  const size_t place = slot_of(account_, old, bit) - old;
  const size_t rest = adds ? place : place + sizeof(Ref);
  std::memcpy(account_.base + ref, account_.base + old, place);
  std::memcpy(account_.base + ref + place + (adds ? sizeof(Ref) : 0), account_.base + old + rest,
              old_bytes - rest);
  if (adds) account_.at<Ref>(ref + place) = word;
  Branch& branch = account_.at<Branch>(ref);
  branch.bits[bit / 64] ^= uint64_t{1} << bit % 64;
  for (uint32_t later = bit / 64 + 1; later < Branch::kWords; ++later)
    branch.set_before[later] += adds ? 1 : -1;
  if (bit < Branch::kPrefixBits) {
    mark_covered(ref, bit, 1);
  } else if (branch.set_before[Branch::kPrefixBits / 64] != 0) {
    const uint32_t index = bit - Branch::kPrefixBits;
    const uint32_t free_bits = 9 - std::bit_width(index);
    mark_covered(ref, index << free_bits & 0xff, 1U << free_bits);
  }
  retire_node(relink(link, ref));
}

void TrieWriter::mark_covered(Ref branch, uint32_t first_byte, uint32_t bytes) {
  for (uint32_t byte = first_byte; byte < first_byte + bytes; ++byte) {
    if (!has_bit(account_, branch, byte)) continue;
    Ref& link = account_.at<Ref>(slot_of(account_, branch, byte));
    const bool is_covered = match_in(account_, branch, {uint64_t{byte} << 56, 0}, 0, 8).value != 0;
    link = is_covered ? link | kIsCovered : link & ~kIsCovered;
  }
}

Ref TrieWriter::add_path(const KeyPrefix& prefix, bool is_leaf, Ref next) {
  return account_.add(Path{prefix.key, prefix.length, is_leaf, next}) | kIsPath;
}

void TrieWriter::retire_node(Ref link) {
  const Ref node = node_of(link);
  account_.retire(node,
                  (link & kIsPath) != 0 ? sizeof(Path) : branch_bytes(entries_in(account_.at<Branch>(node))));
}

void TrieWriter::replace(Ref other) {
  if (const Ref before = relink(root_, other); before != 0) retire_subtree(before);
}

void TrieWriter::retire_subtree(Ref link) {
  const Ref node = node_of(link);
  if ((link & kIsPath) == 0) {
    const size_t children = account_.at<Branch>(node).set_before[Branch::kPrefixBits / 64];
    for (const Ref child : std::span(&account_.at<Ref>(node + sizeof(Branch)), children))
      retire_subtree(child);
  } else if (const Path& path = account_.at<Path>(node); path.is_leaf == 0) {
    retire_subtree(path.next);
  }
  retire_node(link);
}

std::vector<TrieWriter::Entry> TrieWriter::read(const KeyPrefix& from, size_t limit) const {
  std::vector<Entry> entries;
  if (root_ != 0) read(root_, {}, from, limit, entries);
  return entries;
}

void TrieWriter::read(Ref link, const KeyPrefix& above, const KeyPrefix& from, size_t limit,
                      std::vector<Entry>& out) const {
  const auto add = [&](const KeyPrefix& prefix, uint32_t value) {
    if (out.size() < limit && prefix.order() >= from.order()) out.push_back({prefix, value});
  };
  const Ref node = node_of(link);
  if ((link & kIsPath) != 0) {
    const Path& path = account_.at<Path>(node);
    if (path.is_leaf != 0) return add({path.key, path.length}, path.next);
    return read(path.next, {path.key, path.length}, from, limit, out);
  }
  const auto start = KeyPrefix::of(from.key, above.length).order();
  if (above.order() < start) return;
  const auto word_for = [&](uint32_t bit) { return account_.at<Ref>(slot_of(account_, node, bit)); };
  uint32_t byte = above.order() == start ? byte_of(from.key, above.length / 8) : 0;
  for (; byte < 256 && out.size() < limit; ++byte) {
    for (uint32_t bits = 8 - std::countr_zero(static_cast<uint8_t>(byte)); bits <= 8; ++bits) {
      const uint32_t bit = prefix_bit(byte, bits);
      if (has_bit(account_, node, bit)) add(extended(above, byte, bits), word_for(bit));
    }
    if (has_bit(account_, node, byte)) read(word_for(byte), extended(above, byte, 8), from, limit, out);
  }
}

}  // namespace perch::fib
