// Runs in the page: audio sources with known content. The browser's fake microphone only beeps.

/** Returns a voiced sound with a changing pitch and four syllables a second. It is silent while `gain.value` is 0. */
export function createVoice() {
  const context = new AudioContext();
  const voice = new OscillatorNode(context, { type: "sawtooth", frequency: 160 });
  const [pitch, syllables] = [1.3, 4].map((frequency) => new OscillatorNode(context, { frequency }));
  const [envelope, volume] = [0.2, 1].map((gain) => new GainNode(context, { gain }));
  pitch.connect(new GainNode(context, { gain: 40 })).connect(voice.frequency);
  syllables.connect(new GainNode(context, { gain: 0.15 })).connect(envelope.gain);
  for (const oscillator of [voice, pitch, syllables]) oscillator.start();
  const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  voice
    .connect(new BiquadFilterNode(context, { frequency: 2500 }))
    .connect(envelope)
    .connect(volume)
    .connect(destination);
  return { track: destination.stream.getTracks()[0], gain: volume.gain };
}

/** Returns a track with one tone on the left channel and another on the right, and noise on both. */
export function createStereoTones(frequencies) {
  const context = new AudioContext();
  const merger = new ChannelMergerNode(context, { numberOfInputs: 2 });
  for (const [channel, frequency] of frequencies.entries()) {
    const buffer = new AudioBuffer({ length: context.sampleRate, sampleRate: context.sampleRate });
    const computeSample = (_, index) =>
      0.3 * Math.sin((2 * Math.PI * frequency * index) / context.sampleRate) + 0.02 * Math.random();
    buffer.copyToChannel(Float32Array.from({ length: buffer.length }, computeSample), 0);
    const source = new AudioBufferSourceNode(context, { buffer, loop: true });
    source.connect(merger, 0, channel);
    source.start();
  }
  return merger.connect(context.createMediaStreamDestination()).stream.getTracks()[0];
}

/** Returns, for each channel of `stream`, the level of each of `frequencies` in decibels. */
export async function measureChannelLevels(stream, frequencies) {
  const context = new AudioContext();
  const splitter = context.createMediaStreamSource(stream).connect(new ChannelSplitterNode(context, { numberOfOutputs: 2 }));
  const analysers = [0, 1].map((channel) => splitter.connect(new AnalyserNode(context, { smoothingTimeConstant: 0 }), channel));
  await new Promise((resolve) => setTimeout(resolve, 500));
  const levels = analysers.map((analyser) => {
    const spectrum = new Float32Array(analyser.frequencyBinCount);
    analyser.getFloatFrequencyData(spectrum);
    return frequencies.map((frequency) =>
      Math.max(spectrum[Math.round((frequency * analyser.fftSize) / context.sampleRate)], -200),
    );
  });
  await context.close();
  return levels;
}
