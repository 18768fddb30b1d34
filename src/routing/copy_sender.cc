#include <ranges>
#include <set>

#include "base/tagged_archive.h"
#include "routing/backlog.h"
#include "routing/copy.h"
#include "routing/copy_format.h"

namespace perch::routing {
namespace {

constexpr size_t kItemsAtOnce = 64;
constexpr size_t kNamesAtOnce = 16 << 10;
constexpr size_t kGrowBy = 4 << 10;

// A chunk is full sooner if its records take long to receive: this much counts as one more byte.
constexpr Cost kByteCost = 50;
constexpr Cost kPathCost = 100;
constexpr uint64_t kChangesDroppedAtOnce = 2048;
constexpr uint32_t kMostNames = 1u << 30;

Buffer tagged(const auto& value) { return save_tagged(value, TaggedSaver::Fields::critical); }

template <class Id>
struct Names {
  struct Given {
    uint32_t name : 31 = 0;
    uint32_t is_freed : 1 = 0;  // since then, so the id no longer means what the name does
  };

  Given& operator[](Id id) {
    if (raw(id) >= given.size()) given.resize(raw(id) + 1);
    return given[raw(id)];
  }

  // True when there is room for nearly all ids. For a full table that is megabytes, too much to clear at
  // once.
  bool make_room(const Paths& paths) {
    const size_t needed = paths.highest_id<Id>() + 1;
    if (needed <= given.size() + kNamesAtOnce) return true;
    if (needed > given.capacity()) given.reserve(needed + needed / 4);
    given.resize(given.size() + kNamesAtOnce);
    return false;
  }

  [[nodiscard]] bool is_known(const Given& id) const { return id.name > forgotten && !id.is_freed; }
  [[nodiscard]] uint32_t distance(uint32_t name) const { return name == 0 ? 0 : newest - name + 1; }

  std::vector<Given> given;
  uint32_t walked = 0;  // the walk of the pool has passed this id
  uint32_t newest = 0;
  uint32_t forgotten = 0;  // up to and including this one
};

}  // namespace

class TableSender::Stream final : FreeListener {
 public:
  Stream(TableState& table, Start start) : table_(table) {
    table_.copies.push_back(&progress_);
    table_.paths.add_listener(*this);
    if (start == Start::with_changes) skip_walks();
  }
  ~Stream() override {
    std::erase(table_.copies, &progress_);
    table_.paths.remove_listener(*this);
  }

  [[nodiscard]] bool is_outpaced() const { return progress_.is_in_debt(); }
  [[nodiscard]] bool is_spoiled() const {
    return progress_.is_spoiled() ||
           std::apply([](auto&... kind) { return ((kind.newest > kMostNames) || ...); }, names_);
  }

  // Each set of changes is a stream of its own, but for the policies, which the receiver keeps until it is
  // sent others.
  Buffer take_changes() {
    if (!std::ranges::equal(std::views::keys(table_.policies_in_use()), sent_policies_)) {
      sent_policies_.clear();
      sent_lists_.clear();
    }
    Buffer changes;
    for (bool has_ended = false; !has_ended;) has_ended = next(1 << 20, changes);
    std::apply([](auto&... kind) { ((kind.forgotten = kind.newest), ...); }, names_);
    codec_ = {};
    selected_ = kRoutes;
    return changes;
  }

  bool next(size_t size, Buffer& out) {
    progress_.pay(size);
    out_ = &out;
    written_ = out.size();
    full_at_ = written_ + std::max<size_t>(size, 1);
    weight_ = 0;
    const bool last = send();
    progress_.set_names_bytes(
        std::apply([](auto&... kind) { return (allocated_size_of(kind.given) + ...); }, names_));
    out.resize(written_);
    return last;
  }

 private:
  // A map that is empty now is walked when it has something.
  void skip_walks() {
    sends_only_changes_ = has_sent_pools_ = true;
    progress_[kRoutes].next.reset();
    for (size_t index = 0; index < table_.peers.size(); ++index) {
      if (!table_.peers[index].backlog.empty()) progress_[{PeerId(index)}].next.reset();
    }
    for (const auto& [peer, feed] : table_.feeds.of) progress_[{peer, true}].next.reset();
    log_begin_ = table_.log.begin();
    log_end_ = table_.log.end();
  }

  bool send() {
    if (!sends_only_changes_ &&
        !std::apply([&](auto&... kind) { return (kind.make_room(table_.paths) && ...); }, names_))
      return false;
    has_sent_pools_ =
        has_sent_pools_ || (send_pool<AttributesId>() && send_pool<PathId>() && send_pool<ListId>());
    if (!has_sent_pools_ || !send_map(kRoutes, table_.entries)) return false;
    const bool forgot_enough = forget();
    if (!send_backlogs() || !have_order_gathered() || !send_log() || !forgot_enough || !send_policies())
      return false;
    send_feeds();
    send_ledger();
    return true;
  }

  void on_freed(AnyId any) override {
    const auto mark = [this]<class Id>(Id id) {
      if constexpr (!std::same_as<Id, HopsId>) {
        if (raw(id) < names<Id>().given.size()) names<Id>()[id].is_freed = 1;
      }
    };
    std::visit(mark, any);
  }

  [[nodiscard]] bool is_full() const { return written_ + weight_ >= full_at_; }
  void charge(Cost cost) { weight_ += cost / kByteCost; }

  // Grows the chunk in large steps, and next() cuts it to what was written.
  MutableBytes room(size_t size) {
    if (out_->size() < written_ + size) out_->resize(written_ + size + kGrowBy);
    return MutableBytes(*out_).subspan(written_);
  }

  void put_bytes(Bytes bytes) {
    Writer(room(bytes.size())).bytes(bytes);
    written_ += bytes.size();
  }

  void put_numbers(std::initializer_list<uint64_t> numbers) {
    Writer out(room(10 * numbers.size()));
    for (const uint64_t number : numbers) out.varint(number);
    written_ += out.size();
  }

  static uint64_t head_of(Record record) { return uint64_t{raw(record)} << 1; }

  void put(Record record, const auto&... values) {
    scratch_.clear();
    Saver{scratch_}(head_of(record), values...);
    put_bytes(scratch_);
  }

  // Each of these returns true if it has nothing left to send.

  // In the order in which the values lie in memory. Whatever this walk misses is defined at its first use.
  template <class Id>
  bool send_pool() {
    for (uint32_t& walked = names<Id>().walked; walked < table_.paths.highest_id<Id>(); ++walked) {
      const Id id{walked + 1};
      if (is_full()) return false;
      if (!table_.paths.contains(id)) {
        charge(walked % 16 == 0 ? kByteCost : 0);
        continue;
      }
      if constexpr (std::same_as<Id, ListId>) {
        if (!define_paths_of(id)) return false;
      }
      define(id);
    }
    return true;
  }

  bool send_map(MapName name, const PrefixMap& map) {
    if (map.empty() && !progress_.has_begun(name)) return true;
    CopyProgress::Map& progress = progress_[name];
    while (progress.next) {
      if (is_full()) return false;
      const PrefixMap::Slice slice = map.read(*progress.next, std::nullopt, kItemsAtOnce);
      if (name == kRoutes) prefetch(slice);
      for (const auto& [prefix, value] : slice.items) {
        if (send_item(name, prefix, value)) continue;
        progress.next = prefix;
        return false;
      }
      progress.next = slice.end;
    }
    while (!progress.changed.empty()) {
      if (is_full()) return false;
      for (const auto& [prefix, state] : progress.changed.read({}, std::nullopt, kItemsAtOnce).items) {
        if (!send_item(name, prefix, map.get(prefix))) return false;
        charge(5 * table_.peers.size());  // the receiver uncounts the paths that it had
        progress_.on_resent(progress, prefix);
      }
    }
    return true;
  }

  bool send_backlogs() {
    static const PrefixMap kNone;
    for (size_t index = 0; index < table_.peers.size(); ++index) {
      const auto peer = PeerId(index);
      const auto feed = table_.feeds.of.find(peer);
      if (!send_map({peer}, table_.peer(peer).backlog) ||
          !send_map({peer, true}, feed == table_.feeds.of.end() ? kNone : feed->second.early)) {
        return false;
      }
    }
    return true;
  }

  // A slice is as much work for the receiver as a full chunk.
  bool have_order_gathered() {
    if (sends_only_changes_ || table_.feeds.gathered == Prefix{} ||
        gathered_ + FeedOrder::kSlice >= table_.entries.size())
      return true;
    if (is_full()) return false;
    put(Record::gather);
    gathered_ += FeedOrder::kSlice;
    return false;
  }

  bool send_log() {
    const ChangeLog& log = table_.log;
    if (log_begin_ + kChangesDroppedAtOnce < std::min(log.begin(), log_end_)) {
      put(Record::log_begin, log_begin_ += kChangesDroppedAtOnce);
      return false;
    }
    if (log_begin_ != log.begin()) put(Record::log_begin, log_begin_ = log.begin());
    for (log_end_ = std::max(log_end_, log_begin_); log_end_ < log.end(); ++log_end_) {
      if (is_full()) return false;
      const Change& change = log[log_end_];
      const uint32_t before = define(change.before);
      const uint32_t after = define(change.after);
      put(Record::change, names<PathId>().distance(before), names<PathId>().distance(after), change.family,
          change.prefixes);
    }
    return true;
  }

  // The receiver looks at every path of a list that it forgets, so the slice is smaller if lists are long.
  bool forget() {
    const auto slice = static_cast<uint32_t>(std::max<size_t>(kForgetSlice / (1 + longest_list_ / 16), 1));
    const auto excess = [&](const auto& names) { return names.newest - names.forgotten; };
    const bool has_excess =
        excess(names<ListId>()) > 2 * slice ||
        std::apply([&](auto&... kind) { return ((excess(kind) > 2 * kForgetSlice) || ...); }, names_);
    if (!has_excess) return true;
    put(Record::forget, slice);
    const auto advance = [&](auto& names) {
      names.forgotten = std::min(names.newest, names.forgotten + slice);
    };
    std::apply([&](auto&... kind) { (advance(kind), ...); }, names_);
    return false;
  }

  bool send_policies() {
    for (const auto& [digest, policy] : table_.policies_in_use()) {
      if (sent_policies_.contains(digest)) continue;
      std::vector<uint64_t> lists;
      for (const PrefixList& list : policy.definition().prefix_lists) {
        if (!send_prefix_list(list)) return false;
        lists.push_back(list.digest());
      }
      if (is_full()) return false;
      put(Record::policy, digest, tagged(policy.definition().terms), lists);
      charge(policy.compile_cost());
      sent_policies_.insert(digest);
    }
    return written_ + weight_ <
           full_at_ + kGrowBy;  // after a long record the ledger waits for the next chunk
  }

  bool send_prefix_list(const PrefixList& list) {
    if (sent_lists_.contains(list.digest())) return true;
    if (is_full()) return false;
    put(Record::prefix_list, list.digest(), tagged(Loader(list.archived()).get<config::PrefixList>()));
    sent_lists_.insert(list.digest());
    return true;
  }

  void send_feeds() {
    FeedsRecord record{.gathered = table_.feeds.gathered, .steps_to_shed = table_.feeds.steps_to_shed};
    for (const auto& [peer, feed] : table_.feeds.of) {
      if (table_.peer(peer).feeding) record.feeding.emplace(peer, feed.next);
    }
    if (!record.feeding.empty() || record.steps_to_shed > 0) put(Record::feeds, tagged(record));
  }

  void send_ledger() {
    Buffer ledger;
    TaggedSaver saver(ledger, TaggedSaver::Fields::critical);
    table_.save(saver);
    put(Record::ledger, ledger, table_.log.end(), table_.entries.size());
  }

  void prefetch(const PrefixMap::Slice& slice) {
    for (const auto& [prefix, value] : slice.items) {
      const Entry entry(value);
      prefetch_line(entry.is_list() ? static_cast<void*>(&names<ListId>()[entry.list()])
                                    : &names<PathId>()[entry.path()]);
    }
  }

  // A list's paths may take many chunks. False if some are left.
  bool define_paths_of(ListId list) {
    if (names<ListId>().is_known(names<ListId>()[list])) return true;
    const size_t start = written_;
    return std::ranges::all_of(table_.paths[list].paths, [&](PathId path) {
      if (written_ > start + kGrowBy && is_full()) return false;
      define(path);
      return true;
    });
  }

  // False if the chunk is full.
  bool send_item(MapName map, const Prefix& prefix, uint64_t value) {
    if (is_full() || (map == kRoutes && Entry(value).is_list() && !define_paths_of(Entry(value).list())))
      return false;
    if (std::exchange(selected_, map) != map)
      put(map.early ? Record::select_early : Record::select, map.peer);
    const Entry entry(value);
    const bool flag = map == kRoutes ? entry.is_list() : value != 0;
    const uint64_t name = map != kRoutes    ? refer_to(backlog_path(value))
                          : entry.is_list() ? refer_to(entry.list())
                                            : refer_to(entry.path());
    Writer item(room(10 + PrefixCodec::kMostBytes));
    item.varint(name << 2 | (flag ? 2 : 0) | 1);
    codec_.write(item, prefix);
    written_ += item.size();
    return true;
  }

  template <class Id>
  Names<Id>& names() {
    return std::get<Names<Id>>(names_);
  }

  // Good until another of its kind is defined.
  template <class Id>
  uint32_t refer_to(Id id) {
    return names<Id>().distance(define(id));
  }

  // Returns its name, after sending its definition if the receiver does not have it.
  template <class Id>
  uint32_t define(Id id) {
    if (id == Id{}) return 0;
    Names<Id>& kind = names<Id>();
    auto& given = kind[id];
    if (!kind.is_known(given)) [[unlikely]] {
      const uint32_t reused = given.name > kind.forgotten ? given.name : 0;
      send_definition(kind.distance(reused), table_.paths[id]);
      given = {reused != 0 ? reused : ++kind.newest};
    }
    return given.name;
  }

  void send_definition(uint32_t reused, const Source& source) { put(Record::source, reused, tagged(source)); }
  void send_definition(uint32_t reused, const Edit& edit) { put(Record::edit, reused, tagged(edit)); }
  void send_definition(uint32_t reused, const PackedAttributes& attributes) {
    put_numbers({head_of(Record::attributes), reused, attributes.bytes().size()});
    put_bytes(attributes.bytes());
  }
  void send_definition(uint32_t reused, const Path& path) {
    charge(kPathCost);
    put_numbers({head_of(Record::path), reused, refer_to(path.source), refer_to(path.received),
                 refer_to(path.edit), raw(path.verdict.kind), raw(path.verdict.validity), path.verdict.term});
  }
  void send_definition(uint32_t reused, const PathList& list) {
    longest_list_ = std::max(longest_list_, list.paths.size());
    charge(kPathCost * list.paths.size());
    absl::InlinedVector<uint32_t, 4> parts;
    for (const PathId path : list.paths) parts.push_back(define(path));
    put_numbers({head_of(Record::list), reused, list.max_paths, parts.size()});
    for (const uint32_t name : parts) put_numbers({names<PathId>().distance(name)});
  }

  TableState& table_;
  CopyProgress progress_;
  NamesOfEachKind<Names> names_;
  PrefixCodec codec_;
  bool sends_only_changes_ = false;
  bool has_sent_pools_ = false;
  MapName selected_ = kRoutes;
  uint64_t log_begin_ = 0;  // as the receiver has it
  uint64_t log_end_ = 0;
  size_t gathered_ = 0;

  Buffer* out_ = nullptr;
  size_t written_ = 0;
  size_t full_at_ = 0;
  size_t weight_ = 0;  // bytes that this chunk counts for beside its own

  size_t longest_list_ = 0;
  std::set<uint64_t> sent_lists_;  // by digest
  std::set<uint64_t> sent_policies_;
  Buffer scratch_;
};

TableSender::TableSender(Table& source, Start start)
    : stream_(std::make_unique<Stream>(*source.state_, start)) {}
TableSender::~TableSender() = default;

bool TableSender::is_outpaced() const { return stream_->is_outpaced(); }

bool TableSender::is_spoiled() const { return stream_->is_spoiled(); }

Buffer TableSender::take_changes() { return stream_->take_changes(); }

bool TableSender::next(size_t size, Buffer& out) { return stream_->next(size, out); }

}  // namespace perch::routing
