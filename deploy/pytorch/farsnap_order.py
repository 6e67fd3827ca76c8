"""A sampler for PyTorch's DataLoader that tells farsnap each epoch's order.

    sampler = Ordered(DistributedSampler(dataset), lambda i: dataset.samples[i][0])
    loader = DataLoader(dataset, sampler=sampler, batch_size=256, num_workers=8)
"""

import os
import shutil
import subprocess


class Ordered:
    """Yields what another sampler does. path_of gives the file that the data set opens for an index."""

    def __init__(self, sampler, path_of):
        self.sampler, self.path_of = sampler, path_of

    def __len__(self):
        return len(self.sampler)

    def set_epoch(self, epoch):
        self.sampler.set_epoch(epoch)

    def __iter__(self):
        indices = list(self.sampler)
        if indices and shutil.which("farsnap"):
            paths = b"".join(os.fsencode(self.path_of(i)) + b"\0" for i in indices)
            # A failure prints its reason, and costs only time.
            subprocess.run(["farsnap", "order", "--from", "-"], input=paths, check=False)
        yield from indices
