#include "host/publishing/bfd_publisher.h"

#include "ownership/timing.h"

namespace perch::host {
namespace {

using Word = forwarding::BfdWord::Kind;

constexpr int kMessagesUnderWay = 8;

}  // namespace

BfdPublisher::BfdPublisher(node::Fabric& fabric, node::Watch gate, CustomerId customer, Epoch epoch)
    : fabric_(fabric), customer_(customer), epoch_(epoch), nodes_{{std::move(gate)}} {}

bool BfdPublisher::on_message(Time now, Incarnation from, const fib::Message& message,
                              sandbox::Sandbox* sandbox, sandbox::Output out) {
  const auto node =
      std::ranges::find(nodes_, from, [](const Node& each) { return each.link->incarnation(); });
  const auto* bfd = std::get_if<fib::BfdMessage>(&message.body);
  if (node == nodes_.end()) return bfd != nullptr;
  if (const auto* answer = std::get_if<fib::Answer>(&message.body)) node->ends_bfd = answer->ends_bfd;
  if (const auto* reset = std::get_if<fib::Reset>(&message.body)) node->ends_bfd = reset->ends_bfd;
  if (bfd == nullptr || bfd->epoch != epoch_) return bfd != nullptr;

  if (const auto* ack = std::get_if<fib::BfdAck>(&bfd->body); ack != nullptr && ack->version <= version_) {
    node->acknowledged = *ack;
    if (node->awaited <= ack->version) node->awaited.reset();
  }
  if (node != nodes_.begin()) return true;
  if (const auto* unsent = std::get_if<fib::BfdUnsent>(&bfd->body)) send_for_gate(*unsent, out.frames);
  if (sandbox == nullptr) return true;
  if (const auto* page = std::get_if<fib::BfdPage>(&bfd->body)) on_page(now, *page, *sandbox, out);
  if (const auto* endings = std::get_if<fib::BfdEndings>(&bfd->body); endings != nullptr && read_at_)
    sandbox->on_bfd_word(now, {Word::endings, endings->sessions}, out);
  return true;
}

void BfdPublisher::on_page(Time now, const fib::BfdPage& page, sandbox::Sandbox& sandbox,
                           sandbox::Output out) {
  if (!sandbox.links().awaits_gates_sessions() || page.after != asks_after_) return;
  const bool is_last = page.sessions.size() < fib::kBfdEntriesInPage;
  if (!is_last) asks_after_ = page.sessions.back().discriminator();
  nodes_.front().awaited.reset();
  sandbox.on_bfd_word(now, {is_last ? Word::last_page : Word::page, page.sessions}, out);
}

void BfdPublisher::send_for_gate(const fib::BfdUnsent& unsent, wire::FrameSink& out) const {
  const auto send_one = [&](uint32_t discriminator, bool is_final) {
    const auto found = published_.find(discriminator);
    if (found == published_.end() || !found->second.entry) return;
    const fib::BfdEntry& entry = *found->second.entry;
    fib::add_bfd_frame(out, entry, is_final ? wire::as_final(entry.said) : entry.said);
  };
  for (const uint32_t each : unsent.finals) send_one(each, true);
  for (const uint32_t each : unsent.periodic) send_one(each, false);
}

Time BfdPublisher::poll(Time now, std::span<const node::Watch> io_nodes, sandbox::Sandbox& sandbox,
                        Position head, bool is_running, sandbox::Output out) {
  follow_nodes(io_nodes);
  const forwarding::Links& links = sandbox.links();
  if (!links.has_bfd() && !links.awaits_gates_sessions() && !read_at_) return kNever;

  Node& gate = nodes_.front();
  if (gate.ends_bfd == false && is_running && (links.is_bfd_at_gate() || links.awaits_gates_sessions()))
    sandbox.on_bfd_word(now, {Word::refused}, out);
  if (gate.acknowledged.is_complete && is_running && !links.is_bfd_at_gate())
    sandbox.on_bfd_word(now, {Word::taken}, out);
  // A list without the gate's sessions would end them.
  if (links.awaits_gates_sessions()) {
    if (gate.ends_bfd != true) return kNever;
    if (gate.awaited && now < gate.repeat_at) return gate.repeat_at;
    send(gate, fib::BfdQuestion{asks_after_});
    const Time repeat_at = repeat_later(now, gate);
    gate.awaited = UINT64_MAX;
    return repeat_at;
  }

  read(sandbox, head);
  Time poll_at = release(now);
  for (Node& node : nodes_)
    poll_at = std::min(poll_at, send_changes(now, node, &node == &gate ? released_ : version_));
  return poll_at;
}

void BfdPublisher::follow_nodes(std::span<const node::Watch> io_nodes) {
  const auto is_gone = [&](const Node& node) { return std::ranges::count(io_nodes, node.link) == 0; };
  nodes_.erase(std::remove_if(std::next(nodes_.begin()), nodes_.end(), is_gone), nodes_.end());
  for (const node::Watch& link : io_nodes) {
    if (std::ranges::count(nodes_, link, &Node::link) == 0) nodes_.push_back({link});
  }
}

void BfdPublisher::read(const sandbox::Sandbox& sandbox, Position head) {
  // Even and odd, as the config may change which of the two counts.
  const std::optional<uint64_t> changes = sandbox.links().bfd_version();
  const uint64_t at = changes ? 2 * *changes : 2 * head.index + 1;
  if (std::exchange(read_at_, at) == at) return;
  std::vector<fib::BfdEntry> entries = sandbox.bfd_entries();
  std::ranges::sort(entries, {}, &fib::BfdEntry::discriminator);
  for (const auto& [discriminator, published] : published_) {
    if (!std::ranges::binary_search(entries, discriminator, {}, &fib::BfdEntry::discriminator))
      publish(discriminator, std::nullopt);
  }
  for (const fib::BfdEntry& entry : entries) publish(entry.discriminator(), entry);
}

void BfdPublisher::publish(uint32_t discriminator, const std::optional<fib::BfdEntry>& entry) {
  Published& published = published_[discriminator];
  if (published.entry == entry) return;
  log_.erase(published.version);
  published = {entry, ++version_};
  log_.emplace(version_, discriminator);
}

// The gate gets a change once the other nodes have it. One that is late is waited for only until it would be
// in doubt. Nor do the sessions wait that were Up before this epoch.
Time BfdPublisher::release(Time now) {
  if (released_ == version_) return kNever;
  uint64_t everywhere = version_;
  for (const Node& node : std::span(nodes_).subspan(1)) {
    if (node.ends_bfd != false && fabric_.liveness(node.link->incarnation()) == ownership::Liveness::up)
      everywhere = std::min(everywhere, node.acknowledged.version);
  }
  release_by_ = std::min(release_by_, now + fabric_.stretched(ownership::kDoubtAfter));
  const bool may_wait = now < release_by_ && nodes_.front().acknowledged.is_complete;
  released_ = may_wait ? std::max(released_, everywhere) : version_;
  if (released_ == version_) release_by_ = kNever;
  return release_by_;
}

Time BfdPublisher::send_changes(Time now, Node& to, uint64_t limit) {
  const bool has_all = to.acknowledged.is_complete && to.acknowledged.version >= limit;
  if (to.ends_bfd != true || has_all) return kNever;
  if (to.awaited && now < to.repeat_at) return to.repeat_at;

  uint64_t from = to.acknowledged.version;
  auto next = log_.upper_bound(from);
  const auto has_more = [&] { return next != log_.end() && next->first <= limit; };
  for (int sent = 0; sent == 0 || (sent < kMessagesUnderWay && has_more()); ++sent) {
    fib::BfdChanges changes{from};
    for (size_t count = 0; count < fib::kBfdEntriesInMessage && has_more(); ++count, ++next) {
      const std::optional<fib::BfdEntry>& entry = published_.at(next->second).entry;
      entry ? changes.sessions.push_back(*entry) : changes.removed.push_back(next->second);
      changes.to = next->first;
    }
    if (!has_more()) changes.to = limit;
    changes.is_latest = changes.to == version_;
    from = changes.to;
    send(to, std::move(changes));
  }
  const Time repeat_at = repeat_later(now, to);
  to.awaited = from;
  return repeat_at;
}

Time BfdPublisher::repeat_later(Time now, Node& node) {
  node.timeout = node.awaited ? std::min(2 * node.timeout, ownership::kRepeat) : ownership::kRepeatUrgent;
  return node.repeat_at = now + fabric_.stretched(node.timeout);
}

void BfdPublisher::send(const Node& to, fib::BfdMessage::Body body) {
  const Buffer bytes = save(fib::Message{{}, fib::BfdMessage{epoch_, std::move(body)}});
  Writer(fabric_.add(*to.link, {wire::RecordKind::table, customer_, epoch_}, bytes.size())).bytes(bytes);
}

}  // namespace perch::host
