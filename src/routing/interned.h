#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace perch::routing {

// The one T of this process that was compiled from `source`. Customers are made from a few templates, and a
// new revision mostly repeats the last, so both memory and compiling are saved.
//
// The digest only finds a candidate: a customer who forges another's must not get that customer's policy.
template <class T, class Source, class... More>
std::shared_ptr<const T> interned(Source source, uint64_t digest, const More&... more) {
  static struct {
    std::mutex mutex;
    std::map<uint64_t, std::weak_ptr<const T>> by_digest;
    size_t sweep_at = 0;
  } known;
  const std::scoped_lock lock(known.mutex);
  if (known.by_digest.size() >= known.sweep_at) {
    std::erase_if(known.by_digest, [](const auto& entry) { return entry.second.expired(); });
    known.sweep_at = 2 * known.by_digest.size() + 16;
  }
  std::weak_ptr<const T>& candidate = known.by_digest[digest];
  std::shared_ptr<const T> compiled = candidate.lock();
  if (!compiled || compiled->source != source)
    candidate = compiled = std::make_shared<const T>(std::move(source), more...);
  return compiled;
}

}  // namespace perch::routing
