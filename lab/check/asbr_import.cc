#include "lab/check/asbr_import.h"

#include "lab/model/addresses.h"

namespace perch::lab {

void import_at_asbr(Path& path, uint32_t site) {
  const auto take = [&](const auto& is_it) {
    auto& large = path.large_communities;
    const size_t before = large.size();
    large.erase(std::remove_if(large.begin(), large.end(), is_it), large.end());
    return large.size() != before;
  };
  using Large = std::array<uint32_t, 3>;
  const bool names_site = take([&](const Large& each) { return each == Large{kProviderAs, 4365, site}; });
  const bool names_tenant = take([](const Large& each) { return each[0] == 0 && each[1] >> 16 == 0xc051; });
  const bool is_preferred = take([](const Large& each) { return each == Large{kProviderAs, 4364, 200}; });
  Attributes& attributes = path.attributes;
  const bool is_from_provider = !attributes.as_path.empty() && attributes.as_path.front() == kProviderAs;
  path.foreign |=
      !names_site || !names_tenant || !is_from_provider || attributes.local_pref || path.has_inner_marks;
  if (is_from_provider) attributes.as_path.erase(attributes.as_path.begin());
  attributes.local_pref = is_preferred ? 200 : 100;
}

}  // namespace perch::lab
