from spectrum_watch.formats.evidence import Section, create_manifest, generate_bundle


def create_bundle(configuration, segment, frames, checkpoint=b"", signer=None):
    """`segment` starts with the first of `frames`."""
    manifest = create_manifest(configuration, configuration.receivers, frames)
    manifest.sections = [
        Section(frames.start, frames.stop, segment.previous_hash.hex(), checkpoint)
    ]
    return b"".join(generate_bundle(manifest, lambda *_: [segment], signer))
