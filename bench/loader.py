"""Writes a data set in a format, or reads one rank's part of an epoch of it with PyTorch's DataLoader.

    loader.py write FORMAT DIR
    loader.py read FORMAT DIR EPOCH RANK RANKS    prints the seconds and the bytes
"""
import io
import os
import sys
import tarfile
import time
import zlib

SAMPLES, SIZE, SHARD = 8000, 100_000, 200


def sample(i):
    body = os.urandom(SIZE - 4)
    return zlib.crc32(body, i).to_bytes(4, "big") + body


def checked(i, data):
    assert len(data) == SIZE and zlib.crc32(data[4:], i).to_bytes(4, "big") == data[:4], f"sample {i} is wrong"
    return len(data)


def members(shard):
    return range(shard * SHARD, (shard + 1) * SHARD)


class Files:
    """Each item is a sample, or for formats with shards, a shard."""

    def __init__(self, top):
        self.top = top

    def __len__(self):
        return SAMPLES

    def write(self, i):
        os.makedirs(f"{self.top}/{i % 40}", exist_ok=True)
        with open(f"{self.top}/{i % 40}/{i}", "wb") as f:
            f.write(sample(i))

    def __getitem__(self, i):
        with open(f"{self.top}/{i % 40}/{i}", "rb") as f:
            return checked(i, f.read())


class Tar(Files):
    def __len__(self):
        return SAMPLES // SHARD

    def write(self, shard):
        with tarfile.open(f"{self.top}/{shard}.tar", "w") as tar:
            for i in members(shard):
                info = tarfile.TarInfo(str(i))
                info.size = SIZE
                tar.addfile(info, io.BytesIO(sample(i)))

    def __getitem__(self, shard):
        with tarfile.open(f"{self.top}/{shard}.tar", "r|") as tar:
            return sum(checked(i, tar.extractfile(m).read()) for i, m in zip(members(shard), tar, strict=True))


class Parquet(Tar):
    def write(self, shard):
        import pyarrow.parquet
        table = pyarrow.table({"data": [sample(i) for i in members(shard)]})
        pyarrow.parquet.write_table(table, f"{self.top}/{shard}.parquet", row_group_size=50)

    def __getitem__(self, shard):
        import pyarrow.parquet
        column = pyarrow.parquet.ParquetFile(f"{self.top}/{shard}.parquet").read()["data"].to_pylist()
        return sum(checked(i, data) for i, data in zip(members(shard), column, strict=True))


class LMDB(Files):
    env = None

    def write(self, i):
        import lmdb
        self.env = self.env or lmdb.open(self.top, map_size=2 * SAMPLES * SIZE, sync=False)
        with self.env.begin(write=True) as txn:
            txn.put(b"%08d" % i, sample(i))

    def __getitem__(self, i):
        import lmdb
        self.env = self.env or lmdb.open(self.top, readonly=True, lock=False, readahead=False)
        with self.env.begin() as txn:
            return checked(i, txn.get(b"%08d" % i))


verb, name, top, *numbers = sys.argv[1:]
data = {"files": Files, "tar": Tar, "parquet": Parquet, "lmdb": LMDB}[name](top)
if verb == "write":
    for item in range(len(data)):
        data.write(item)
else:
    from torch.utils.data import DataLoader, DistributedSampler
    epoch, rank, ranks = map(int, numbers)
    sampler = DistributedSampler(data, ranks, rank)
    sampler.set_epoch(epoch)
    began = time.monotonic()
    total = sum(DataLoader(data, batch_size=max(len(data) // 250, 1), sampler=sampler, num_workers=2, collate_fn=sum))
    print(time.monotonic() - began, total)
