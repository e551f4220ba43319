// The sarama driver; ClientDriver in the tests defines the commands.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func produceLines(client sarama.Client, topic string) {
	producer, err := sarama.NewAsyncProducerFromClient(client)
	exitOnError(err)
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			key, value, _ := strings.Cut(lines.Text(), ":")
			producer.Input() <- &sarama.ProducerMessage{
				Topic: topic, Key: sarama.StringEncoder(key), Value: sarama.StringEncoder(value)}
		}
		producer.AsyncClose()
	}()
	for failure := range producer.Errors() {
		log.Fatal(failure)
	}
}

type valuePrinter struct{}

func (valuePrinter) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (valuePrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (valuePrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func consumeValues(client sarama.Client, topic string) {
	group, err := sarama.NewConsumerGroupFromClient(topic, client)
	exitOnError(err)
	inputContext, cancel := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	for inputContext.Err() == nil {
		if err := group.Consume(inputContext, []string{topic}, valuePrinter{}); err != nil {
			log.Print(err)
		}
	}
	group.Close()
}

func printValueAt(client sarama.Client, topic string, offsetText string) {
	offset, err := strconv.ParseInt(offsetText, 10, 64)
	exitOnError(err)
	consumer, err := sarama.NewConsumerFromClient(client)
	exitOnError(err)
	partition, err := consumer.ConsumePartition(topic, 0, offset)
	exitOnError(err)
	fmt.Println(string((<-partition.Messages()).Value))
}

func main() {
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	// Without these two, this release sends requests of Kafka 0.8, which Kafka 4 has dropped too.
	config.Version = sarama.V2_1_0_0
	config.Consumer.Offsets.Retention = 24 * time.Hour
	client, err := sarama.NewClient(strings.Split(os.Args[2], ","), config)
	exitOnError(err)
	switch os.Args[1] {
	case "produce":
		produceLines(client, os.Args[3])
	case "consume":
		consumeValues(client, os.Args[3])
	case "seek":
		printValueAt(client, os.Args[3], os.Args[4])
	}
}
