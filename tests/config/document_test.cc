#include "config/document.h"

#include <fstream>
#include <sstream>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "config/schema.h"
#include "config/secrets.h"
#include "config/size.h"

namespace perch::config {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string read_file(const char* path) {
  std::stringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

Document parsed(const std::string& text) {
  auto document = parse_document(text);
  EXPECT_TRUE(document) << to_string(document.error()) << " in\n" << text;
  return document ? *document : Document{};
}

const std::string& example() {
  static const std::string text = read_file("examples/customers.yaml");
  return text;
}

TEST(Document, ReadsTheExample) {
  const Document document = parsed(example());
  ASSERT_EQ(document.customers.size(), 2);
  EXPECT_EQ(document.site->core.switches[0].port, kVxlanPort);
  const Customer& acme = document.customers[1];
  EXPECT_EQ(raw(acme.vpn.export_targets[0]), 0x0002'fbf4'0000'07d0);
  EXPECT_EQ(acme.neighbours[1].md5_password, "change me") << "merged";
  EXPECT_EQ(raw(*acme.neighbours[1].site_of_origin), 0x0003'fbf4'0000'0002) << "overridden";
  EXPECT_EQ(acme.neighbours[0].bfd, (Bfd{.interval_ms = 100, .multiplier = 3}));
  EXPECT_EQ(acme.acls[0].rules[0].protocol, 6);
  EXPECT_EQ(acme.prefix_lists[0].prefixes[0], (PrefixRange{*Prefix::parse("10.0.0.0/8"), 8, 28}));
}

TEST(Document, PrintsWhatCanBeAppliedAgainUnchanged) {
  Document document = parsed(example());
  for (const char* password : {"null", "No", "0123", "a: b # c", "\"'\\", " x ", "*x", "-", "1.2.3.4"}) {
    document.customers[1].neighbours[0].md5_password = password;
    EXPECT_EQ(parsed(to_yaml(document)), document);
    EXPECT_EQ(parsed(to_json(document).dump()), document);
    EXPECT_EQ(parsed(to_json(document).dump(1, '\t')), document);
  }
  EXPECT_EQ(parsed(to_yaml({})), Document{});
}

TEST(Document, LeavesDefaultsOut) {
  EXPECT_EQ(to_yaml(parsed("customers: [{max_paths: 1, limits: {}, name: a, vpn: {hold_s: 3}}]")),
            "customers:\n  - name: a\n    vpn:\n      hold_s: 3\n");
}

TEST(Document, FindsTheLineOfAPathOrOfWhatSurroundsIt) {
  const std::string text = "customers:\n  - name: a\n  - name: b\n    vpn:\n      hold_s: 3\n";
  EXPECT_EQ(line_of(text, "customers[1].vpn.hold_s"), 5);
  EXPECT_EQ(line_of(text, "customers[1].identity.label"), 3);
  EXPECT_EQ(line_of(text, "customers[7].name"), 1);
  EXPECT_EQ(line_of(text, "site"), 0);
}

TEST(Secrets, AreHiddenAndKeptWhenAppliedAgain) {
  const Customer stored = parsed(example()).customers[1];
  const std::string shown = to_yaml({.customers = {redacted(stored)}});
  EXPECT_THAT(shown, Not(HasSubstr("change me")));

  Customer again = parsed(shown).customers[0];
  EXPECT_FALSE(restore_secrets(again, &stored));
  EXPECT_EQ(again, stored);

  Customer fresh = parsed(shown).customers[0];
  EXPECT_EQ(restore_secrets(fresh, nullptr).value().path, "neighbours[0].md5_password");
}

// Each case spoils the example in one place, and the problem must be reported on that line.
TEST(Document, NamesTheLineAndKeyOfEachMistake) {
  struct Case {
    std::string_view before, after, path, message;
  };
  const std::vector<Case> cases{
      {"hold_s: 9", "hold: 9", "neighbours[0].hold", "unknown key"},
      {"hold_s: 9", "hold_s: 2", "neighbours[0].hold_s", "3 or more"},
      {"hold_s: 9", "hold_s: 0", "neighbours[0].hold_s", "no hold timer"},
      {"hold_s: 9", "hold_s: 65536", "hold_s", "up to 65535"},
      {"hold_s: 9", "hold_s: -1", "hold_s", "whole number"},
      {"hold_s: 9", "send_hold_s: 90", "send_hold_s", "more than hold_s"},
      {"hold_s: 9", "asn: 65011", "asn", "given twice"},
      {"hold_s: 9", "<<: {hold_s: 9, hold_s: 30}", "hold_s", "given twice"},
      {"{target: \"64500:9\"", "{target: \"64500:8\"", "shared_targets[0].target",
       "is not imported, exported"},
      {"with: [\"*\"]", "with: []", "shared_targets[0].with", "at least one"},
      {"with: [\"*\"]", "with: [\"a*b\"]", "shared_targets[0].with[0]", ""},
      {"max_as_path_length: 50", "max_as_path_length: 256", "max_as_path_length", "to 255"},
      {"max_as_path_length: 50", "max_attribute_bytes: 3001", "max_attribute_bytes", "to 3000"},
      {"pass_attributes: [200]", "pass_attributes: [23]", "pass_attributes[0]", "reflectors parse type 23"},
      {"pass_attributes: [200]", "pass_attributes: [254]", "pass_attributes[0]", "42 to 240"},
      {"0x4004", "0x800b", "pass_extended_communities[0]", "can crash a reflector"},
      {"0x4004", "0x4002", "pass_extended_communities[0]", "is a route target"},
      {"0x4004", "4004", "pass_extended_communities[0]", "such as 0x030b"},
      {"acl_in: no-telnet", "acl_in:", "acl_in", "found nothing"},
      {"acl_in: no-telnet", "acl_in: telnet", "circuits[0].acl_in", "not among this customer's acls"},
      {"change me", "!secret", "", "needs quotes"},
      {"change me", "!!secret", "", "needs quotes"},
      {"change me", "!!two words", "", "needs quotes"},
      {"change me", "!!str", "", "needs quotes"},
      {"change me", "\"\"", "md5_password", "is empty"},
      {"change me", "|", "md5_password", "is empty"},
      {"change me", "Null", "md5_password", "found nothing"},
      {"acl_in: no-telnet", "acl_in: ''", "acl_in", "is empty"},
      {"import_policy: from-acme", "import_policy: ''", "import_policy", "is empty"},
      {"change me", "\"caf\\u00e9\"", "md5_password", "printable"},
      {"import_policy: from-acme", "import_policy: form-acme", "import_policy", "not among"},
      {"prefix_list: internal", "prefix_list: external", "terms[1].match.prefix_list", "not among"},
      {"prefix_list: internal", "prefix_list: \"\"", "match.prefix_list", "is empty"},
      {"prefix_list: internal", "prefixes: []", "match.prefixes", "is empty"},
      {"[blackhole]", "[]", "match.communities", "is empty"},
      {"^65010_", "", "match.as_path", "is empty"},
      {"^65010_", "(65010", "as_path", "has no ')'"},
      {"^65010_", "(.{999}){999}", "as_path", "repeats too much"},
      {"urpf: strict", "urpf: on", "urpf", "one of off, loose, strict"},
      {"vni: 2002", "vni: 2001", "customers[1].circuits[1].vni", "given twice"},
      {"urpf: strict", "priority: {dscp: [af44], rate_kbps: 1}", "priority.dscp[0]", "a DSCP such as ef"},
      {"urpf: strict", "priority: {dscp: [EF, 46], rate_kbps: 1}", "priority.dscp[1]", "given twice"},
      {"urpf: strict", "priority: {rate_kbps: 1000001}", "priority.rate_kbps", "more than the circuit's"},
      {"vni: 2002", "vni: 16777216", "vni", "up to 16777215"},
      {"vni: 1001, ", "", "customers[0].circuits[0].vni", "required"},
      {"[192.0.2.22]", "[]", "switches", "at least one"},
      {"[192.0.2.22]", "192.0.2.22", "switches", "a list"},
      {"10.0.0.5/30", "10.0.0.5/29", "addresses[0]", "overlaps 10.0.0.1/30"},
      {"10.0.0.5/30", "10.0.0.2/31", "addresses[0]", "overlaps 10.0.0.1/30"},
      {"10.0.0.5/30", "10.0.0.4/30", "addresses[0]", "network address"},
      {"rate_kbps: 1000000", "mtu: 1279", "mtu", "from 1280"},
      {"address: 10.0.0.6", "address: 10.0.0.9", "neighbours[1].address", "not on the subnet of any"},
      {"address: 10.0.0.6", "address: 10.0.0.5", "neighbours[1].address", "our own"},
      {"address: 10.0.0.6", "address: 10.0.0.2", "neighbours[1].address", "given twice"},
      {"families: [ipv4]", "families: [ipv6]", "families[0]", "no ipv6 address"},
      {"asn: 65001", "asn: 23456", "asn", "reserved"},
      {"10.99.0.0/16", "10.99.0.1/16", "static_routes[0].prefix", "host bits"},
      {"via: [10.0.0.6]", "via: [10.9.9.9]", "via[0]", "not on the subnet"},
      {"/8 le 28", "/8 le 7", "prefixes[0]", "order"},
      {"[blackhole]", "[\"65536:1\"]", "communities[0]", "a community"},
      {"protocol: tcp", "protocol: icmp", "protocol", "no ports"},
      {"name: acme", "name: bakery", "customers[1].name", "given twice"},
      {"name: acme", "name: ac/me", "customers[1].name", "a name is"},
      {"max_paths: 2", "max_paths: 0", "max_paths", "from 1 to 64"},
      {"100.64.128.0/17", "100.65.0.0/17", "site.core.sandbox_addresses", "not inside"},
      {"  borders:", "  reflectors: [100.64.200.1]\n  borders:", "site.reflectors[0]",
       "inside sandbox_addresses"},
      {"[100.64.0.3, 100.64.0.4]", "[]", "site.core.gateways", "in a site with borders"},
      {"address: 10.255.0.1", "address: 100.64.200.1", "site.borders.peers[0].address",
       "inside sandbox_addresses"},
      {"address: 10.255.0.2", "address: 10.255.0.1", "site.borders.peers[1].address", "given twice"},
      {"10.255.0.2}", "10.255.0.2, role: site, vpns: all}", "site.borders.peers[1].vpns",
       "only to a reflector"},
      {"    peers:", "    addresses: [100.64.0.9]\n    peers:", "site.borders.addresses", "two entries"},
      {"    peers:", "    addresses: [100.64.0.9, 100.64.0.3]\n    peers:", "site.borders.addresses[1]",
       "a gateway's"},
      {"urpf: strict", "urpf: a: b", "", "not allowed"},
      {"*office", "*home", "", "anchor"},
      {"urpf: strict", "urpf: \xff", "", "UTF-8"},
  };
  for (const Case& c : cases) {
    SCOPED_TRACE(c.after);
    std::string text = example();
    const size_t at = text.find(c.before);
    const auto document = parse_document(text.replace(at, c.before.size(), c.after));
    ASSERT_FALSE(document);
    EXPECT_THAT(document.error().path, ::testing::EndsWith(std::string(c.path)));
    EXPECT_THAT(document.error().message, HasSubstr(c.message));
    EXPECT_EQ(document.error().line, 1 + std::ranges::count(text.substr(0, at), '\n'));
  }
}

TEST(Document, RefusesAPoolWhoseAddressesNoSandboxMayHave) {
  const auto with_pool = [](std::string_view network) {
    return parse_document(fmt::format(
        "site: {{name: ams, asn: 64500, core: {{vni: 100, switches: [192.0.2.20], subnet: {0}.0.0/16, "
        "sandbox_addresses: {0}.0.0/17}}}}",
        network));
  };
  for (const char* network : {"1.0", "100.64", "223.255"}) EXPECT_TRUE(with_pool(network)) << network;
  for (const char* network : {"0.0", "0.1", "224.0", "240.0"}) {
    const auto document = with_pool(network);
    ASSERT_FALSE(document) << network;
    EXPECT_EQ(document.error().path, "site.core.sandbox_addresses");
    EXPECT_THAT(document.error().message, HasSubstr("not a unicast address"));
  }
}

TEST(Document, RefusesWhatWouldExhaustTheReader) {
  std::string laughs = "a0: &a0 [x, x]\n";
  for (int i = 1; i < 80; ++i) laughs += fmt::format("a{0}: &a{0} [*a{1}, *a{1}]\n", i, i - 1);
  EXPECT_THAT(parse_document(laughs).error().message, HasSubstr("too large"));
  EXPECT_THAT(parse_document(std::string(1'000'000, '[')).error().message, HasSubstr("too deeply"));
  EXPECT_THAT(parse_document("{}\n---\n{}").error().message, HasSubstr("one document"));
  EXPECT_THAT(parse_document("").error().message, HasSubstr("found nothing"));
}

uint64_t weight_of(const nlohmann::json& json) {
  if (json.is_primitive())
    return kNodeWeight + (json.is_string() ? json.get<std::string>() : json.dump()).size();
  uint64_t weight = json.is_object() ? kMapWeight : kNodeWeight;
  for (const auto& item : json.items())
    weight += weight_of(item.value()) + (json.is_object() ? weight_of(item.key()) : 0);
  return weight;
}

TEST(Size, IsALittleOverWhatIsPrinted) {
  for (Customer customer : parsed(example()).customers) {
    customer.neighbours.at(0).md5_password = std::string(80, '"');
    const Size size = size_in_backup(customer);
    const nlohmann::json json = to_json(customer);
    EXPECT_GT(size.bytes, json.dump().size());
    EXPECT_LT(size.bytes, json.dump().size() * 21 / 20 + 50);
    EXPECT_EQ(size.weight - weight_of(json),
              size_in_backup(Customer{}).weight - weight_of(to_json(Customer{})));
  }
}

TEST(Backup, CanHoldEveryKindOfRouteTargetThatAPolicyCanAdd) {
  const auto holding = [](uint64_t type) {
    const SharedTarget use{ExtendedCommunity{type << 48 | 0x0000'fbf4'0007}, {"partner"}};
    return Document{.backup = Backup{.last_id = 1,
                                     .holds = {{.id = 1, .name = "acme", .targets = {use}}},
                                     .has_tenants = true}};
  };
  for (const uint64_t type : {0x0002, 0x0102, 0x0202, 0x4002, 0x4102, 0x4202}) {
    const auto read = parse_document(to_json(holding(type)).dump());
    EXPECT_TRUE(read && *read == holding(type)) << std::hex << type;
  }
  EXPECT_FALSE(parse_document(to_json(holding(0x4004)).dump()));
}

template <class T>
void expect_documented(const std::string& reference) {
  if constexpr (kIsOptional<T> || kIsList<T>) {
    expect_documented<typename T::value_type>(reference);
  } else if constexpr (HasSchema<T>) {
    for_each_key<T>([&](const auto& key) {
      EXPECT_NE(reference.find(fmt::format("`{}`", key.name)), std::string::npos) << key.name;
      expect_documented<std::remove_cvref_t<decltype(std::declval<T>().*key.member)>>(reference);
    });
  }
}

TEST(Document, TakesEmptyTextForADescriptionAndToDoWithoutATemplatesPolicy) {
  const Document document = parsed(R"(customers: [{name: !!str 7, description: "", neighbours:
      [{address: 10.0.0.2, asn: 65001, template: managed, import_policy: ""}],
      circuits: [{name: a, vni: 7, switches: [192.0.2.1], addresses: [10.0.0.1/30]}]}])");
  ASSERT_EQ(document.customers.size(), 1);
  EXPECT_EQ(to_json(document.customers[0])["neighbours"][0]["import_policy"], "");
}

TEST(Reference, MentionsEveryKey) { expect_documented<Document>(read_file("docs/config.md")); }

}  // namespace
}  // namespace perch::config
