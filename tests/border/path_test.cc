#include <gtest/gtest.h>

#include "bgp/update_writer.h"
#include "border/path_codec.h"
#include "paths.h"

namespace perch::border {
namespace {

using Type = bgp::AttributeType;

constexpr std::array kClusters{Ipv4Address{0x0a0a0a0a}};
constexpr Reflection kReflection{
    .cluster_id = kClusters[0], .originator = {0x01020304}, .known_clusters = kClusters};

Path with(Path path, uint8_t flags, uint8_t type, const Buffer& value) {
  bgp::add_attribute(path.attributes, flags, Type{type}, value.size()).bytes(value);
  return path;
}

Buffer value_in(Bytes attributes, Type type) { return copy_of(find_attribute(attributes, type)); }

TEST(Reflect, NamesTheOriginatorOnceAndAddsTheClusterEachTime) {
  const Buffer once = reflect(path_of({{target(1)}}).attributes, kReflection).value();
  const Buffer twice = reflect(once, {.cluster_id = {0x0b0b0b0b}, .originator = {9}}).value();
  EXPECT_EQ(value_in(twice, Type::originator_id), (Buffer{1, 2, 3, 4}));
  EXPECT_EQ(value_in(twice, Type::cluster_list), (Buffer{11, 11, 11, 11, 10, 10, 10, 10}));
  EXPECT_FALSE(reflect(twice, kReflection)) << "it has been through this cluster";
}

TEST(Reflect, PassesOnUnknownAttributesOnlyIfTheyAreTransitive) {
  const Path path = with(with(path_of({{target(1)}}), 0xc0, 200, {7}), 0x80, 201, {8});
  const Buffer reflected = reflect(path.attributes, kReflection).value();
  EXPECT_EQ(copy_of(Bytes(reflected).last(4)), (Buffer{0xe0, 200, 1, 7}));
}

TEST(Reflect, RefusesWhatMustNotOrCannotBeSent) {
  EXPECT_FALSE(reflect(path_of({.targets = {target(1)}, .communities = {routing::kNoAdvertise}}).attributes,
                       kReflection));
  const Path small = path_of({{target(1)}});
  const Path full = with(small, 0xc0, 200, Buffer(bgp::kMaxAttributeBytes - small.attributes.size() - 4));
  EXPECT_FALSE(reflect(full.attributes, kReflection));
}

TEST(PathCodec, RestoresAnyPathFromItsDifferenceFromAnyOther) {
  Path many = path_of({{target(1)}});
  for (uint8_t type = 100; type < 150; ++type) many = with(many, 0xe0, type, Buffer(type * 3 % 7, type));
  const std::vector<Path> paths{
      path_of({{target(1)}}),
      path_of({.targets = {target(1), target(2)}, .as_path = {4'200'000'000, 1, 70'000}, .label = 1 << 19}),
      path_of({.targets = {target(1)},
               .as_path = std::vector<config::Asn>(255, 7),
               .communities = {config::Community{5}}}),
      with(path_of({.targets = {target(3)}, .as_path = {}}), 0xe0, 32, Buffer(300, 1)),
      many,
      Path{}};
  for (const Path& base : paths) {
    for (const Path& path : paths) {
      Buffer difference;
      encode_difference(difference, path, base);
      EXPECT_EQ(decode_difference(difference, base), path);
    }
  }
}

}  // namespace
}  // namespace perch::border
