#include "daemon/export/bolt.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <set>

#include "base/reader.h"

namespace perch::daemon::bolt {
namespace {

// All fixed by bbolt's format.
constexpr uint32_t kMagic = 0xed0cdaed;
constexpr uint32_t kVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
constexpr size_t kPageHeaderBytes = 16;
constexpr size_t kMetaBytes = 56;  // before its checksum

// bbolt writes numbers in the byte order of its machine.
template <class T>
T native(Reader& in) {
  T value = 0;
  if (const Bytes bytes = in.take(sizeof value); in.ok()) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

uint64_t fnv1a(Bytes bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const uint8_t byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

struct Meta {
  uint32_t page_bytes = 0;
  uint64_t root = 0;
  uint64_t transaction = 0;
};

std::optional<Meta> read_meta(Bytes file, size_t offset) {
  Reader page(file);
  page.skip(offset + kPageHeaderBytes);
  Reader in(page.take(kMetaBytes));
  if (native<uint64_t>(page) != fnv1a(in.rest())) return std::nullopt;
  if (native<uint32_t>(in) != kMagic) return std::nullopt;
  if (native<uint32_t>(in) != kVersion) return std::nullopt;
  Meta meta{.page_bytes = native<uint32_t>(in)};
  in.skip(sizeof(uint32_t));  // flags
  meta.root = native<uint64_t>(in);
  in.skip(3 * sizeof(uint64_t));  // sequence, free list, number of pages
  meta.transaction = native<uint64_t>(in);
  return meta.page_bytes > 0 ? std::optional(meta) : std::nullopt;
}

// Transactions write the first two pages in turn, so a loss of power can tear only one.
std::optional<Meta> latest_meta(Bytes file) {
  constexpr size_t kUsualPageBytes = 4096;
  const std::optional<Meta> first = read_meta(file, 0);
  const std::optional<Meta> second = read_meta(file, first ? first->page_bytes : kUsualPageBytes);
  return !first || (second && second->transaction > first->transaction) ? second : first;
}

// Adds a leaf's pairs, or a branch's children.
bool read_page(Bytes page, std::vector<Pair>& pairs, std::vector<uint64_t>& children) {
  Reader in(page);
  in.skip(sizeof(uint64_t));  // its id
  const auto kind = native<uint16_t>(in);
  const auto elements = native<uint16_t>(in);
  in.skip(sizeof(uint32_t));  // overflow pages, which follow it directly
  if (kind != kBranchPage && kind != kLeafPage) return false;
  for (size_t i = 0; i < elements; ++i) {
    Reader content = in;        // offsets count from the element
    in.skip(sizeof(uint32_t));  // a leaf's flags, or a branch's offset
    if (kind == kBranchPage) {
      in.skip(sizeof(uint32_t));
      children.push_back(native<uint64_t>(in));
      continue;
    }
    content.skip(native<uint32_t>(in));
    const Bytes key = content.take(native<uint32_t>(in));
    const Bytes value = content.take(native<uint32_t>(in));
    if (!content.ok()) return false;
    pairs.push_back({text_of(key), text_of(value)});
  }
  return in.ok();
}

Result<std::vector<Pair>> read_tree(Bytes file, const Meta& meta, uint64_t root) {
  std::vector<Pair> pairs;
  std::set<uint64_t> seen;
  for (std::vector pending{root}; !pending.empty();) {
    const uint64_t id = pending.back();
    pending.pop_back();
    if (id >= file.size() / meta.page_bytes || !seen.insert(id).second ||
        !read_page(file.subspan(id * meta.page_bytes), pairs, pending))
      return fail("page {} is damaged", id);
  }
  std::ranges::sort(pairs, {}, &Pair::key);
  return pairs;
}

}  // namespace

Result<std::vector<Pair>> read_bucket(std::string_view file, std::string_view name) {
  const std::optional<Meta> meta = latest_meta(bytes_of(file));
  if (!meta) return fail("its header is damaged");
  const auto buckets = read_tree(bytes_of(file), *meta, meta->root);
  if (!buckets) return buckets.error();
  const auto bucket = std::ranges::find(*buckets, name, &Pair::key);
  if (bucket == buckets->end()) return fail("it has no bucket \"{}\"", name);

  Reader in(bytes_of(bucket->value));
  if (const auto root = native<uint64_t>(in); root != 0) return read_tree(bytes_of(file), *meta, root);
  // A small bucket has its only page inline, after its sequence number.
  in.skip(sizeof(uint64_t));
  std::vector<Pair> pairs;
  std::vector<uint64_t> children;
  if (!read_page(in.rest(), pairs, children) || !children.empty())
    return fail("bucket \"{}\" is damaged", name);
  return pairs;
}

}  // namespace perch::daemon::bolt
