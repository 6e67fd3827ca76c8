"""Writes and reads real data files, for bench's `format` row.

    formats.py write WORKLOAD DIR SEED
    formats.py read WORKLOAD DIR SEED   prints a hash of what was read, its stored bytes and the seconds

Shapes and choices come from the seed, so each run has new data. The stored bytes are the
least that any reader would need, by the format's own index.
"""

import glob
import hashlib
import io
import sys
import tarfile
import time

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import safetensors
import safetensors.numpy
import zarr

SIZE = 800_000_000


def noise(rng, *shape):
    return rng.integers(0, 2**32, shape, dtype=np.uint32)


def write_parquet(top, rng, files, groups, columns):
    rows = SIZE // 4 // files // columns
    for i in range(files):
        n = int(rows * rng.uniform(0.8, 1.2))
        table = pa.table({f"c{c}": noise(rng, n) for c in range(columns)})
        pq.write_table(table, f"{top}/part-{i:03}.parquet", row_group_size=-(-n // groups), use_dictionary=False)


def read_parquet(top, rng, at_once):
    paths = sorted(glob.glob(f"{top}/*.parquet"))
    column = int(rng.integers(len(pq.read_schema(paths[0]))))
    if at_once:
        tables = [pa.dataset.dataset(paths).to_table(columns=[f"c{column}"])]
    else:
        tables = (pq.read_table(path, columns=[f"c{column}"]) for path in paths)
    for table in tables:
        data = table.column(0).to_numpy()
        yield data, data.nbytes


def write_hdf5(top, rng, chunked):
    width = int(rng.integers(20_000, 120_000))
    with h5py.File(f"{top}/data.h5", "w") as f:
        f.create_dataset("x", data=noise(rng, SIZE // 4 // width, width), chunks=(1, width) if chunked else None)


def read_hdf5(top, rng, ranges, share):
    with h5py.File(f"{top}/data.h5") as f:
        x = f["x"]
        rows = max(int(len(x) * share / ranges), 1)
        for start in rng.choice(len(x) // rows, ranges, replace=False) * rows:
            data = x[start : start + rows]
            yield data, data.nbytes


def write_zarr(top, rng, sharded):
    side = int(rng.integers(400, 700))
    count = SIZE // 4 // side**2 // 64 * 64
    shards = (64, side, side) if sharded else None
    zarr.create_array(f"{top}/a", data=noise(rng, count, side, side), chunks=(1, side, side), shards=shards)


def read_zarr(top, rng):
    a = zarr.open_array(f"{top}/a", mode="r")
    for i in rng.choice(a.shape[0], a.shape[0] // 20, replace=False):
        data = a[i]
        yield data, data.nbytes


def write_tar(top, rng):
    with tarfile.open(f"{top}/data.tar", "w") as tar:
        while tar.offset < SIZE:
            info = tarfile.TarInfo(f"clip-{tar.offset}")
            info.size = int(rng.lognormal(15.5, 0.6))
            tar.addfile(info, io.BytesIO(rng.bytes(info.size)))


def read_tar(top, rng, share):
    with tarfile.open(f"{top}/data.tar", "r:" if share < 1 else "r|") as tar:
        for member in tar:
            data = tar.extractfile(member).read() if rng.random() < share else b""
            yield data, tarfile.BLOCKSIZE + len(data)


def write_tensors(top, rng):
    d, tensors = int(rng.integers(800, 1300)), {}
    for layer in range(SIZE // (48 * d * d)):
        shapes = {"q": (d, d), "k": (d, d), "v": (d, d), "o": (d, d), "up": (4 * d, d), "down": (d, 4 * d), "norm": (d,)}
        tensors |= {f"layers.{layer}.{name}": noise(rng, *shape) for name, shape in shapes.items()}
    safetensors.numpy.save_file(tensors, f"{top}/model.safetensors")


def read_tensors(top, rng, share, shuffled=False):
    with safetensors.safe_open(f"{top}/model.safetensors", "numpy") as f:
        names = sorted(f.keys(), key=lambda name: int(name.split(".")[1]))  # as a model loads, not as they lie
        for name in rng.permutation(names) if shuffled else names:
            if rng.random() < share:
                data = f.get_tensor(name)
                yield data, data.nbytes


def parquet(files, groups):
    return lambda top, rng: write_parquet(top, rng, files, groups, int(rng.integers(7, 13)))


WORKLOADS = {
    "parquet": (parquet(40, 1), lambda *a: read_parquet(*a, False)),
    "parquet-groups": (parquet(20, 6), lambda *a: read_parquet(*a, False)),
    "parquet-dataset": (parquet(40, 2), lambda *a: read_parquet(*a, True)),
    "parquet-large": (parquet(4, 4), lambda *a: read_parquet(*a, False)),
    "hdf5-rows": (lambda *a: write_hdf5(*a, True), lambda *a: read_hdf5(*a, 70, 0.025)),
    "hdf5-ranges": (lambda *a: write_hdf5(*a, False), lambda *a: read_hdf5(*a, 10, 0.05)),
    "zarr": (lambda *a: write_zarr(*a, False), read_zarr),
    "zarr-shards": (lambda *a: write_zarr(*a, True), read_zarr),
    "tar-some": (write_tar, lambda *a: read_tar(*a, 0.1)),
    "tar-all": (write_tar, lambda *a: read_tar(*a, 1)),
    "tensors-some": (write_tensors, lambda *a: read_tensors(*a, 0.1)),
    "tensors-all": (write_tensors, lambda *a: read_tensors(*a, 1)),
    "tensors-shuffled": (write_tensors, lambda *a: read_tensors(*a, 1, True)),
}


def main(verb, workload, top, seed):
    write, read = WORKLOADS[workload]
    rng = np.random.default_rng([int(seed), verb == "write"])
    if verb == "write":
        write(top, rng)
        return
    digest, stored, seconds = hashlib.sha256(), 0, -time.monotonic()
    for data, size in read(top, rng):
        seconds += time.monotonic()
        digest.update(data)
        stored += size
        seconds -= time.monotonic()
    print(digest.hexdigest(), stored, seconds + time.monotonic())


main(*sys.argv[1:])
