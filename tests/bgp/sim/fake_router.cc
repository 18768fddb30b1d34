#include "fake_router.h"

#include <gtest/gtest.h>

#include "bgp/render.h"
#include "bgp/update_writer.h"

namespace perch::bgp::testing {

void FakeRouter::connect() {
  begin(tcp::Connection::connect({envelope.remote, envelope.local, next_port_++, kPort}, {77}, settings()));
}

void FakeRouter::close() {
  tcp_.close(now_);
  established = false;
  next_keepalive_ = kNever;
}

void FakeRouter::notify(const Notification& notification) {
  Buffer bytes;
  encode_notification(bytes, notification);
  send(bytes);
  close();
}

void FakeRouter::announce(std::span<const Prefix> prefixes, const routing::Attributes& attributes) {
  const Family family = prefixes.front().family();
  Buffer encoded;
  encode_attributes(encoded, attributes, open.four_byte_as);
  Buffer bytes;
  UpdateWriter(bytes, kind_of(family), next_hops[family], tag).announce(encoded, routing::packed(prefixes));
  send(bytes);
}

void FakeRouter::withdraw(std::string_view text) {
  Buffer bytes;
  UpdateWriter(bytes, kind_of(prefix(text).family()), {}, tag)
      .withdraw(routing::packed(std::array{prefix(text)}));
  send(bytes);
}

void FakeRouter::send_end_of_rib() {
  Buffer bytes;
  for (const AfiSafi kind : kAfiSafis) {
    if ((open.families & received_open.families).has(kind)) encode_end_of_rib(bytes, kind);
  }
  send(bytes);
}

void FakeRouter::on_packet(Time now, const Packet& packet) {
  if (silent) return;
  const auto segment = tcp::decode(packet.envelope.local, packet.envelope.remote, packet.bytes);
  ASSERT_TRUE(segment);
  if (segment->tuple == tcp_.tuple() && !tcp_.closed()) {
    tcp_.on_segment(now, *segment);
  } else if (auto accepted = tcp::Connection::accept(*segment, {99}, settings()); accepted && listens) {
    begin(*std::move(accepted));
  } else if (resets_strangers) {
    tcp::refuse(*segment, md5_password, *this);
  }
}

void FakeRouter::poll(Time now, std::vector<Packet>& out) {
  now_ = now;
  if (silent) return;
  if (tcp_.connected() && sends_open && !std::exchange(opened_, true)) {
    Buffer bytes;
    encode_open(bytes, open);
    send(bytes);
  }
  if (reads) read();
  if (tcp_.peer_closed() && (tcp_.connected() || established)) close();
  if (now >= next_keepalive_) {
    if (sends_keepalives || !established) send(message(MessageType::keepalive, {}));
    next_keepalive_ = now + 1s;
  }
  tcp_.poll(now, *this);
  std::ranges::move(std::exchange(outbox_, {}), std::back_inserter(out));
}

Time FakeRouter::next_deadline() const {
  return silent ? kNever : std::min(tcp_.next_deadline(), next_keepalive_);
}

MutableBytes FakeRouter::add_segment(const tcp::Tuple& /*tuple*/, size_t size) {
  return outbox_.emplace_back(Packet{envelope, Buffer(size)}).bytes;
}

void FakeRouter::begin(tcp::Connection connection) {
  tcp_ = std::move(connection);
  opened_ = established = false;
  next_keepalive_ = kNever;
}

void FakeRouter::read() {
  for (size_t left = messages_per_poll; left > 0 && tcp_.readable().size() >= kHeaderBytes; --left) {
    const auto header = decode_header(tcp_.readable());
    ASSERT_TRUE(header);
    if (tcp_.readable().size() < header->length) return;
    on_message(header->type, tcp_.readable().first(header->length).subspan(kHeaderBytes));
    tcp_.consume(header->length);
  }
}

void FakeRouter::on_message(MessageType type, Bytes body) {
  if (type == MessageType::open) {
    received_open = *decode_open(body);
    if (received_open.hold_s < minimum_hold_s) return notify({ErrorCode::unacceptable_hold_time});
    if (sends_open) next_keepalive_ = now_;
  } else if (type == MessageType::keepalive) {
    if (received_open.hold_s < minimum_hold_s) return;
    keepalives.push_back(now_);
    if (std::exchange(established, true)) return;
    ++sessions;
    end_of_ribs.clear();
    for (auto& [prefix, route] : routes) route.stale = true;
  } else if (type == MessageType::notification) {
    notifications.push_back(decode_notification(body));
    close();
  } else if (type == MessageType::route_refresh) {
    refreshes.push_back(decode_route_refresh(body).value());
  } else {
    on_update(body);
  }
}

void FakeRouter::on_update(Bytes body) {
  updates.push_back(remembers ? copy_of(body) : Buffer());
  Update update;
  ASSERT_FALSE(decode_update(body, {open.families, open.four_byte_as, true}, update));
  ASSERT_EQ(update.damage, Damage::none);
  if (!remembers) {
    announced += update.announced[0].nlri.size() + update.announced[1].nlri.size();
    return;
  }
  for (const NlriList& nlri : update.withdrawn) {
    nlri.for_each_run([&](VpnTag, std::span<const Prefix> prefixes) {
      for (const Prefix& prefix : prefixes) ++(routes.erase(prefix) != 0 ? withdrawn : redundant);
    });
  }
  for (const Announcement& announcement : update.announced) {
    announcement.nlri.for_each_run([&](VpnTag run_tag, std::span<const Prefix> prefixes) {
      const Route route{update.attributes, announcement.next_hop, run_tag};
      for (const Prefix& prefix : prefixes) {
        if (cares_for && !cares_for(prefix)) continue;
        ++(std::exchange(routes[prefix], route) != route ? announced : redundant);
      }
    });
  }
  if (!update.end_of_rib) return;
  end_of_ribs.push_back(*update.end_of_rib);
  withdrawn += std::erase_if(routes, [&](const auto& entry) {
    return entry.second.stale && kind_of(entry.first.family()) == update.end_of_rib;
  });
}

AfiSafi FakeRouter::kind_of(Family family) const {
  return open.families.has(AfiSafi::vpnv4) ? vpn(family) : unicast(family);
}

}  // namespace perch::bgp::testing
