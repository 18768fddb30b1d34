#include "controller/api/scrapes.h"

#include "controller/site/counter_relay.h"
#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

constexpr Duration kPageTimeout = 3s;
constexpr Duration kReadInterval = 5s;
constexpr size_t kMaxOpenOfAToken = 8;
constexpr size_t kMaxOpen = 2 * kMaxOpenOfAToken;
constexpr size_t kMaxBytes = 128 << 20;  // of one scrape; a row takes some 50

}  // namespace

Scrapes::~Scrapes() {
  for (const Scrape& scrape : open_) {
    if (scrape.reply) scrape.reply(refused("the leader is changing; try again"));
  }
}

void Scrapes::start(const Request& request, Role counted_by, const Customer* only, Reply reply) {
  if (std::ranges::count(open_, request.caller, &Scrape::caller) == kMaxOpenOfAToken) {
    return reply(rate_limited(fmt::format("token {} may have {} scrapes under way; try again",
                                          request.caller.name, kMaxOpenOfAToken)));
  }
  if (open_.size() >= kMaxOpen) return reply(refused("too many scrapes are under way; try again"));
  Scrape& scrape = open_.emplace_back(Scrape{{}, request.caller, request.abandoned, std::move(reply)});
  if (only != nullptr) {
    scrape.counters->names.emplace_back(only->id, only->name());
  } else {
    for (const auto& [id, customer] : cell_.customers)
      scrape.counters->names.emplace_back(id, customer.name());
  }
  if (only == nullptr && counted_by == Role::io) scrape.counters->deleted = last_counts_.shown();
  ask_all(scrape, counted_by, only);
  finish_complete();
}

void Scrapes::read_unasked() {
  if (cell_.now() < read_at_ || cell_.fleet.warming(cell_.now())) return;
  if (std::ranges::any_of(open_, [](const Scrape& each) { return !each.reply; })) return;
  read_at_ = cell_.now() + kReadInterval;
  ask_all(open_.emplace_back(), Role::io, nullptr);
}

void Scrapes::ask_all(Scrape& scrape, Role counted_by, const Customer* only) {
  scrape.question.set_id(queries_.next_id());
  scrape.question.set_stores_unkept(true);
  scrape.question.set_is_only_customer(only != nullptr);
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    const bool holds_any = only != nullptr ? node.customers.contains(only->id) : !node.customers.empty();
    if (node.record.role != counted_by || !holds_any || !node.up || node.stream == runtime::StreamId{})
      continue;
    scrape.awaited[node.stream].node = name;
    ask(scrape, node.stream, only != nullptr ? raw(only->id) : 0);
  }
}

void Scrapes::ask(Scrape& scrape, runtime::StreamId stream, uint32_t first_customer) {
  proto::FromController message;
  *message.mutable_scrape_counters() = scrape.question;
  message.mutable_scrape_counters()->set_first_customer(first_customer);
  send(cell_, stream, message);
  scrape.awaited[stream].deadline = cell_.now() + kPageTimeout;
  scrape.awaited[stream].first_customer = first_customer;
}

// A node that has been replaced may not know it yet. Its figures between two of its successor's would be
// billed again, so they are left out.
void Scrapes::review(const std::string& node, proto::Answer& answer) {
  std::string& page = *answer.mutable_counter_page();
  const std::set<uint32_t> unkept(answer.unkept().begin(), answer.unkept().end());
  proto::CounterPageOutline outline;
  if (!outline.ParseFromString(page)) return page.clear();
  const auto is_void = [&](const proto::CounterPageOutline::Customer& entry) {
    Customer* customer = cell_.find(CustomerId{entry.id()});
    if (customer == nullptr) return true;
    if (entry.has_counts())
      return !note_read_counts(cell_, *customer, node, entry.counts(), unkept.contains(entry.id()));
    return customer->serving() == nullptr || customer->serving()->node != node;
  };
  auto& entries = *outline.mutable_customers();
  const auto end = std::remove_if(entries.begin(), entries.end(), is_void);
  if (end == entries.end()) return;
  entries.erase(end, entries.end());
  page = outline.SerializeAsString();
}

void Scrapes::keep(runtime::StreamId stream, proto::KeptCounts& kept) {
  const auto is_sender = [&](const auto& entry) {
    return entry.second.stream == stream && entry.second.record.role == Role::io;
  };
  const auto nodes = cell_.fleet.nodes();
  const auto sender = std::ranges::find_if(nodes, is_sender);
  if (sender == nodes.end()) return;
  if (kept.has_deletion()) return last_counts_.on_report(kept);
  Customer* customer = cell_.find(CustomerId{kept.customer()});
  const Epoch term{kept.last_term()};
  if (customer != nullptr && customer->links.contains(sender->first) &&
      term >= customer->copy_of_counts.first)
    customer->copy_of_counts = {term, std::move(*kept.mutable_counts())};
}

void Scrapes::on_answer(runtime::StreamId stream, proto::Answer& answer) {
  if (answer.has_kept_counts()) return keep(stream, *answer.mutable_kept_counts());
  const auto scrape =
      std::ranges::find(open_, answer.id(), [](const Scrape& each) { return each.question.id(); });
  if (scrape == open_.end() || !scrape->awaited.contains(stream)) return;
  scrape->bytes += sizeof(std::string) + answer.counter_page().size();
  review(scrape->awaited[stream].node, answer);
  scrape->has_unkept |= !answer.unkept().empty();
  if (scrape->reply) scrape->counters->pages.push_back(std::move(*answer.mutable_counter_page()));
  if (answer.next_customer() > scrape->awaited[stream].first_customer && scrape->bytes < kMaxBytes)
    return ask(*scrape, stream, answer.next_customer());
  scrape->awaited.erase(stream);
  finish_complete();
}

// A node that fails does not fail the scrape: its customers are counted as missing.
void Scrapes::tick() {
  for (Scrape& scrape : open_) {
    std::erase_if(scrape.awaited, [&](const auto& entry) {
      const Node* node = cell_.fleet.find(entry.second.node);
      return node == nullptr || !node->up || node->stream != entry.first ||
             cell_.now() >= entry.second.deadline || (scrape.abandoned && *scrape.abandoned);
    });
  }
  last_counts_.tick();
  read_unasked();
  finish_complete();
}

void Scrapes::finish_complete() {
  open_.remove_if([&](const Scrape& scrape) {
    if (!scrape.awaited.empty()) return false;
    if (!scrape.reply) return true;
    rate_limits_.charge(cell_.now(), scrape.caller, scrape.bytes);
    const Reply reply = scrape.has_unkept ? once_stored(cell_.ledger, scrape.reply) : scrape.reply;
    reply({.render = [counters = scrape.counters] { return metrics_text(*counters); }, .is_bulky = true});
    return true;
  });
}

}  // namespace perch::controller
