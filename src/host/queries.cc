#include "host/queries.h"

namespace perch::host {
namespace {

// For one customer. The leader keeps below this, but its cancellations end with its stream.
constexpr size_t kMaxOpen = 64;

}  // namespace

void Queries::start(Time now, const proto::Query& query) {
  const CustomerId customer{query.customer()};
  if (sandbox_of_(customer) == nullptr) return reply_(query.id(), no_copy());
  std::deque<Open>& open = open_[customer];
  if (open.size() == kMaxOpen) open.erase(std::ranges::min_element(open, {}, &Open::query));
  open.push_back({query.id(), Page(now, query.what(), node::arguments_of(query))});
}

void Queries::cancel(const proto::Cancel& order) {
  const auto found = open_.find(CustomerId{order.customer()});
  if (found == open_.end()) return;
  std::erase_if(found->second, [&](const Open& each) { return each.query == order.query(); });
  if (found->second.empty()) open_.erase(found);
}

void Queries::forget(CustomerId customer) {
  const auto open = open_.extract(customer);
  if (!open) return;
  for (const Open& each : open.mapped()) reply_(each.query, no_copy());
}

void Queries::work(Time now, CustomerId customer, const wire::SwitchMtus& mtus) {
  const auto found = open_.find(customer);
  if (found == open_.end()) return;
  const sandbox::Sandbox* sandbox = sandbox_of_(customer);
  if (sandbox == nullptr) return forget(customer);

  std::deque<Open>& open = found->second;
  auto [query, page] = std::move(open.front());
  open.pop_front();
  auto slice = sandbox->query(now, page.what(), page.arguments(), mtus.of(customer));
  if (!slice) {
    reply_(query, slice.error());
  } else if (page.add(now, *std::move(slice))) {
    reply_(query, page.text());
  } else {
    open.push_back({query, std::move(page)});
  }
  if (open.empty()) open_.erase(found);
}

Error Queries::no_copy() const { return fail("{} holds no copy of this customer", host_name_); }

}  // namespace perch::host
