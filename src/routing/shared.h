#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

namespace perch::routing {

// An immutable value that many peers may have in common. It is saved whole; whoever loads it may share it
// again.
template <class T>
class Shared {
 public:
  Shared() = default;  // T{}
  explicit Shared(T value) : value_(value == kDefault ? nullptr : new Counted(std::move(value))) {}

  const T& operator*() const { return value_ ? value_->value : kDefault; }
  const T* operator->() const { return &**this; }

  bool operator==(const Shared& other) const { return value_ == other.value_ || **this == *other; }

  template <class Archive>
  void fields(Archive& a) {
    if constexpr (Archive::kLoading) {
      *this = Shared(a.template get<T>());
    } else {
      a(**this);
    }
  }

 private:
  struct Counted : boost::intrusive_ref_counter<Counted, boost::thread_unsafe_counter> {
    explicit Counted(T initial) : value(std::move(initial)) {}
    T value;
  };

  static inline const T kDefault{};
  boost::intrusive_ptr<const Counted> value_;
};

}  // namespace perch::routing
