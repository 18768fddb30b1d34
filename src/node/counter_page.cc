#include "node/counter_page.h"

namespace perch::node {
namespace {

constexpr size_t kRowsInPage = 64;  // or more, as a customer's rows stay together

}  // namespace

proto::FromNode counter_page(const proto::ScrapeCounters& request, const std::set<CustomerId>& held,
                             WriteCounters write) {
  const CustomerId first{request.first_customer()};
  auto next = held.lower_bound(first);
  const auto end = request.is_only_customer() ? held.upper_bound(first) : held.end();
  proto::CounterPage page;
  for (size_t rows = 0; next != end && rows < kRowsInPage; ++next) {
    proto::CounterPage::Customer& entry = *page.add_customers();
    entry.set_id(raw(*next));
    const size_t written = write(*next, entry);
    if (written == 0) page.mutable_customers()->RemoveLast();
    rows += written;
  }
  proto::FromNode message;
  proto::Answer& answer = *message.mutable_answer();
  answer.set_id(request.id());
  answer.set_counter_page(page.SerializeAsString());
  if (next != end) answer.set_next_customer(raw(*next));
  return message;
}

}  // namespace perch::node
