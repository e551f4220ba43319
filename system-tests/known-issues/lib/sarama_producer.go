// An idempotent sarama producer that awaits each send. Arguments: bootstrap servers and topic.
// Prints each send's error, or <nil>, until it is killed.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Net.MaxOpenRequests = 1
	config.Producer.Idempotent = true
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	producer, err := sarama.NewSyncProducer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		log.Fatal(err)
	}
	for index := 0; ; index++ {
		value := sarama.StringEncoder(strconv.Itoa(index))
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: os.Args[2], Value: value})
		fmt.Println(err)
		time.Sleep(100 * time.Millisecond)
	}
}
