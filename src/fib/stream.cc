#include "fib/stream.h"

#include "base/prefix_codec.h"
#include "base/tagged_archive.h"

namespace perch::fib {
namespace {

struct PackedUpdate {
  std::vector<Neighbour> neighbours;
  std::vector<Pe> pes;
  std::vector<Group> groups;
  Buffer routes;  // each prefix, and then its group
  uint32_t released_groups = 0;
  std::optional<bool> allows_transit;
  std::optional<Awaited> awaited;
};

Buffer pack(const std::vector<Route>& routes) {
  constexpr size_t kMaxGroupIdBytes = 5;
  Buffer packed(routes.size() * (PrefixCodec::kMostBytes + kMaxGroupIdBytes));
  Writer out(packed);
  PrefixCodec prefixes;
  for (const auto& [prefix, group] : routes) {
    prefixes.write(out, prefix);
    out.varint(raw(group));
  }
  packed.resize(out.size());
  return packed;
}

bool unpack(Bytes packed, std::vector<Route>& routes) {
  routes.reserve(packed.size() / 3);
  Reader in(packed);
  PrefixCodec prefixes;
  while (in.ok() && !in.empty()) {
    Route& route = routes.emplace_back();
    prefixes.read(in, route.prefix);
    const uint64_t group = in.varint();
    if (group > kMaxGroupId) return false;
    route.group = static_cast<GroupId>(group);
  }
  return in.ok();
}

}  // namespace

Buffer encode(const Update& update) {
  return save_tagged(PackedUpdate{update.neighbours, update.pes, update.groups, pack(update.routes),
                                  static_cast<uint32_t>(update.released_groups.size()), update.allows_transit,
                                  update.awaited});
}

std::optional<Update> decode(Bytes bytes) {
  std::optional<PackedUpdate> packed = load_tagged<PackedUpdate>(bytes);
  const auto is_beyond_limit = [](const Group& group) { return raw(group.id) > kMaxGroupId; };
  if (!packed || packed->released_groups > kMaxGroupId ||
      std::ranges::any_of(packed->groups, is_beyond_limit))
    return std::nullopt;
  Update update{.neighbours = std::move(packed->neighbours),
                .pes = std::move(packed->pes),
                .groups = std::move(packed->groups),
                .allows_transit = packed->allows_transit,
                .awaited = std::move(packed->awaited)};
  if (!unpack(packed->routes, update.routes)) return std::nullopt;
  for (uint32_t id = 1; id <= packed->released_groups; ++id) update.released_groups.push_back(GroupId{id});
  return update;
}

}  // namespace perch::fib

namespace perch {

template <>
Buffer save(const fib::Message& value) {
  return save_tagged(value);
}

template <>
std::optional<fib::Message> load(Bytes bytes, Format /*format*/) {
  return load_tagged<fib::Message>(bytes);
}

}  // namespace perch
