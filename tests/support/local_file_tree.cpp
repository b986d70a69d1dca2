#include "support/local_file_tree.h"

#include <sys/stat.h>

#include "replication/owner_transaction.h"

namespace fhv::file {
namespace {

class LocalVolume final : public VolumeClient {
 public:
  LocalVolume(Store& store, std::uint64_t quota_bytes, Generation loss_generation)
      : store_(store),
        configuration_{.volume = LocalFileTree::kVolume, .properties = {"tree", VolumeKind::file, quota_bytes}} {
    configuration_.reported_loss.accepted_generation = loss_generation;
  }

  Task<Result<IoReply>> execute(IoCall call) override {
    const PendingKeys no_pending_keys;
    OwnerTransaction transaction(store_, configuration_, call.is_mutation ? &no_pending_keys : nullptr, kGiB);
    const Result<Bytes> result = execute_file_command(transaction, call.command, call.data);
    FHV_CHECK(!transaction.get_error());
    if (!result) co_return std::unexpected(result.error());

    IoReply reply{*result};
    for (const ExtentRange& range : transaction.get_attached_extents()) {
      reply.data.push_back(*co_await store_.read_extent(configuration_.volume, range));
    }
    if (call.is_mutation) {
      Mutation mutation{transaction.get_sequence(), transaction.take_operations()};
      check_failure_has_no_effect(*result, mutation);
      const Sequence sequence = mutation.sequence;
      store_.append(configuration_.volume, std::move(mutation));
      store_.apply(configuration_.volume, sequence);
    }
    co_return reply;
  }
  Task<Status> wait_until_attached(Duration) override { co_return Status{}; }
  const Configuration& get_configuration() const override { return configuration_; }

 private:
  static void check_failure_has_no_effect(const Bytes& result, const Mutation& mutation) {
    struct ResponsePrefix {
      std::uint32_t error_number = 0;
    };
    const std::uint32_t error_number = decode<ResponsePrefix>(result)->error_number;
    FHV_CHECK(error_number == 0 || error_number == EUSERS || mutation.operations.empty());
  }

  Store& store_;
  Configuration configuration_;
};

using LinkCounts = std::map<InodeNumber, std::pair<std::uint32_t, Attributes>>;

void count_links(LocalFileTree& tree, InodeNumber directory, InodeNumber parent, LinkCounts& counts) {
  std::uint64_t entry_count = 0;
  ListDirectory::Reply page;
  while (!page.is_last_page) {
    const std::uint64_t cookie = page.entries.empty() ? 0 : page.entries.back().cookie;
    page = tree.execute({}, ListDirectory{directory, cookie, kMaxPageEntryCount, true}).value();
    for (const ListDirectory::Entry& entry : page.entries) {
      FHV_CHECK(tree.execute({}, Lookup{{directory, entry.name}}).value().attributes.inode == entry.inode);
      FHV_CHECK(entry.attributes && (entry.attributes->mode & S_IFMT) == entry.type);
      counts[entry.inode] = {counts[entry.inode].first + 1, *entry.attributes};
      if (entry.name == "..") FHV_CHECK(entry.inode == parent);
      if (entry.name == "." || entry.name == "..") continue;
      ++entry_count;
      if (S_ISDIR(entry.type)) count_links(tree, entry.inode, directory, counts);
    }
  }
  FHV_CHECK(page.directory.size == entry_count);
}

}  // namespace

LocalFileTree::LocalFileTree(std::uint64_t quota_bytes, Generation loss_generation)
    : volume_(std::make_shared<LocalVolume>(store, quota_bytes, loss_generation)) {}

Task<Result<std::shared_ptr<VolumeClient>>> LocalFileTree::open_volume(std::string name) {
  return open_volume_by_id(name == "tree" ? kVolume : VolumeId{});
}

Task<Result<std::shared_ptr<VolumeClient>>> LocalFileTree::open_volume_by_id(VolumeId volume) {
  if (volume != kVolume) co_return make_error(ErrorCode::not_found, "volume {} does not exist", volume.value);
  co_return volume_;
}

std::size_t LocalFileTree::count_keys(char type) {
  return store.scan_keys(kVolume, std::string(1, type), std::string(1, static_cast<char>(type + 1)), SIZE_MAX)->size();
}

void LocalFileTree::check_consistency() {
  LinkCounts counts;
  count_links(*this, kRootInode, kRootInode, counts);
  for (const auto& [inode, entry] : counts) {
    const auto& [link_count, attributes] = entry;
    FHV_CHECK(attributes.link_count == link_count && attributes.allocated_bytes <= attributes.size);
    FHV_CHECK(store.list_extents(kVolume, {inode, attributes.size, kMaxObjectSize - attributes.size}, 1)->empty());
  }
  // The root of an unchanged tree is not stored.
  FHV_CHECK(std::max<std::size_t>(count_keys('i'), 1) == counts.size() + count_keys('o'));
  FHV_CHECK(count_keys('n') == count_keys('p'));
}

}  // namespace fhv::file
