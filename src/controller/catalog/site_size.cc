#include "controller/catalog/site_size.h"

namespace perch::controller {
namespace {

// What Switches keeps for one router behind one switch.
constexpr uint64_t kRouterWeight = 128;

config::Size size_of(const config::Customer& customer) {
  config::Size size = config::size_in_backup(customer);
  size.weight += kRouterWeight * Switches::count_routers(customer);
  return size;
}

}  // namespace

Result<SiteSize::Growth, config::Problem> SiteSize::check(std::span<const CustomerEdit> edits) {
  if (customers_.empty()) measure_all();
  Growth growth{total_};
  size_t count = customers_.size();
  for (const auto& [before, after] : edits) {
    if (before) growth.total -= customers_.at(before->name);
    if (after) growth.total += growth.customers[after->name] = size_of(*after);
    if (!after) growth.customers.try_emplace(before->name);  // unless it is made anew
    count = count + (before ? 0 : 1) - (after ? 0 : 1);
  }
  const auto too_large = [](const std::string& how) {
    return config::Problem{"customers", fmt::format("the site would be too large to restore: {}", how)};
  };
  const config::Size most = config::kMaxSiteSize;
  if (count > std::max(config::kMaxCustomers, customers_.size()))
    return too_large(
        fmt::format("it would have {} customers, and the most is {}", count, config::kMaxCustomers));
  if (growth.total.bytes > std::max(most.bytes, total_.bytes))
    return too_large(fmt::format("its backup would be over {} MiB", most.bytes >> 20));
  if (growth.total.weight > std::max(most.weight, total_.weight))
    return too_large(fmt::format("its config would weigh over {} MiB when it is read", most.weight >> 20));
  return growth;
}

void SiteSize::store(const Growth& growth) {
  total_ = growth.total;
  for (const auto& [name, size] : growth.customers) {
    customers_[name] = size;
    if (size.bytes == 0) customers_.erase(name);
  }
}

void SiteSize::measure_all() {
  for (const auto& [name, id] : cell_.ids)
    total_ += customers_[name] = size_of(cell_.customers.at(id).config());
}

}  // namespace perch::controller
